CREATE MATERIALIZED VIEW int_playbacks AS
SELECT playback_id, viewer_id, title_id, min(sent_at) AS started_at, max(sent_at) AS ended_at, max(platform) AS platform,
  sum(played_ms) / 1000 AS watched_s, sum(stalled_ms) AS stalled_ms, count(*) FILTER (WHERE action = 'buffer') AS stalls,
  count(*) FILTER (WHERE kbps_change < 0) AS downshifts, round(avg(kbps)) AS mean_kbps, bool_or(action = 'error') AS failed
FROM int_beacons
GROUP BY playback_id, viewer_id, title_id;
