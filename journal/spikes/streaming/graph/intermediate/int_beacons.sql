CREATE MATERIALIZED VIEW int_beacons AS
SELECT *, kbps - lag(kbps) OVER (PARTITION BY playback_id ORDER BY sequence_no) AS kbps_change,
  sum(played_ms) OVER (PARTITION BY playback_id ORDER BY sequence_no) AS position_ms
FROM stg_beacons;
