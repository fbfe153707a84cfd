CREATE MATERIALIZED VIEW account_activity AS
SELECT
  account_id,
  count(*) AS visits,
  count(*) FILTER (WHERE previous_at IS NULL OR viewed_at - previous_at > INTERVAL '1 hour') AS sessions,
  avg(seconds) AS mean_seconds,
  max(viewed_at) AS last_seen_at
FROM visit_gaps
GROUP BY account_id;
