CREATE MATERIALIZED VIEW traffic_daily AS
SELECT visited_at::date AS day, source, COUNT(*) AS hits, COUNT(DISTINCT buyer_id) AS visitors,
       SUM(seconds) AS seconds, MIN(seconds) AS shortest, MAX(seconds) AS longest
FROM visits
GROUP BY 1, 2;
