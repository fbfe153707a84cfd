CREATE MATERIALIZED VIEW page_performance AS
SELECT event_date, split_part(page_path, '/', 2) AS section, device_type, count(*) AS views, count(DISTINCT session_id) AS sessions, round(avg(load_ms)) AS mean_load_ms
FROM fct_events
WHERE event_name = 'page_viewed'
GROUP BY 1, 2, 3;
