CREATE MATERIALIZED VIEW experiment_results AS
SELECT x.experiment, x.variant, count(DISTINCT x.user_id) AS users, count(s.session_id) AS sessions, coalesce(sum(s.edits), 0) AS edits,
  count(DISTINCT CASE WHEN s.clicked_upgrade THEN x.user_id END) AS upgraders
FROM stg_exposures x LEFT JOIN fct_sessions s ON s.user_id = x.user_id AND s.started_at >= x.exposed_at AND s.started_at < x.exposed_at + INTERVAL '14 days'
GROUP BY 1, 2;
