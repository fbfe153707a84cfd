CREATE MATERIALIZED VIEW int_sittings AS
WITH gaps AS (
  SELECT viewer_id, playback_id, started_at, ended_at, watched_s,
    CASE WHEN started_at <= lag(ended_at) OVER (PARTITION BY viewer_id ORDER BY started_at, playback_id) + INTERVAL '12 hours' THEN 0 ELSE 1 END AS is_first
  FROM fct_playbacks
), numbered AS (
  SELECT *, sum(is_first) OVER (PARTITION BY viewer_id ORDER BY started_at, playback_id) AS sitting_no FROM gaps
)
SELECT viewer_id, sitting_no, min(started_at) AS started_at, count(*) AS playbacks, sum(watched_s) AS watched_s
FROM numbered
GROUP BY viewer_id, sitting_no;
