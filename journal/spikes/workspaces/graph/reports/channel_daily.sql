CREATE MATERIALIZED VIEW channel_daily AS
SELECT session_date, channel, device_type, count(*) AS sessions, count(DISTINCT user_id) AS users,
  round(100.0 * count(*) FILTER (WHERE is_bounce) / count(*), 1) AS bounce_pct, round(avg(duration_s)) AS mean_duration_s,
  count(*) FILTER (WHERE clicked_upgrade) AS upgrade_sessions
FROM fct_sessions
GROUP BY 1, 2, 3;
