CREATE MATERIALIZED VIEW int_user_sessions AS
SELECT user_id, count(*) AS sessions, sum(duration_s) AS total_duration_s, sum(edits) AS edits, count(DISTINCT device_type) AS device_types
FROM fct_sessions
GROUP BY user_id;
