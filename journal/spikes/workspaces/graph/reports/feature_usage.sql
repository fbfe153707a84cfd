CREATE MATERIALIZED VIEW feature_usage AS
SELECT CAST(date_trunc('week', event_at) AS DATE) AS week, event_name, count(*) AS events, count(DISTINCT user_id) AS users, round(avg(duration_ms), 1) AS mean_ms
FROM fct_events
WHERE event_name <> 'page_viewed'
GROUP BY 1, 2;
