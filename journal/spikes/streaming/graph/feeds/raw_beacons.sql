CREATE MATERIALIZED VIEW raw_beacons AS
SELECT id AS row_id, 'pb-' || CAST(play AS TEXT) AS playback_id, CAST(id % 12 - resent AS INT) AS sequence_no,
  1 + play * 48271 % 2147483647 % (play / 2 + 50) AS viewer_id,
  CAST(1 + (play * 69621 % 6000) * (play * 16807 % 2147483647 % 6000) / 6000 * (play % 7 + 1) / 7 AS BIGINT) AS title_id,
  TIMESTAMP '2026-05-01' + CAST(trunc(7000 * sqrt(play)) AS INT) * INTERVAL '1 second' + (id % 12 * 60 + seconds_off) * INTERVAL '1 second' AS sent_at,
  action, played_ms, stalled_ms, bitrate, edge, player
FROM (SELECT *, id / 12 AS play FROM beacon_draws) drawn;
