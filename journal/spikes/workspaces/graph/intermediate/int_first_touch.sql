CREATE MATERIALIZED VIEW int_first_touch AS
SELECT user_id, channel AS first_channel, landing_page AS first_landing_page
FROM (SELECT *, row_number() OVER (PARTITION BY user_id ORDER BY started_at, session_number) AS n FROM fct_sessions) ranked
WHERE n = 1;
