CREATE MATERIALIZED VIEW retention AS
SELECT CAST(date_trunc('week', p.first_seen_at) AS DATE) AS first_week, CAST(date_trunc('week', v.began_at) AS DATE) AS active_week, COUNT(DISTINCT v.visitor_id) AS visitors
FROM visits v
JOIN visitors p ON p.visitor_id = v.visitor_id
GROUP BY 1, 2;
