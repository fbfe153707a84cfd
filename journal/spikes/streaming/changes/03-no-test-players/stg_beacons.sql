CREATE MATERIALIZED VIEW stg_beacons AS
SELECT playback_id, sequence_no, viewer_id, title_id, sent_at, lower(action) AS action, played_ms, coalesce(stalled_ms, 0) AS stalled_ms,
  CAST(split_part(bitrate, ' ', 1) AS INT) AS kbps, split_part(edge, '/', 2) AS pop,
  split_part(player, '/', 1) AS platform, split_part(player, '/', 2) AS app_version
FROM (SELECT *, row_number() OVER (PARTITION BY playback_id, sequence_no ORDER BY row_id DESC) AS copy_no FROM raw_beacons) numbered
WHERE copy_no = 1 AND player NOT LIKE 'test/%';
