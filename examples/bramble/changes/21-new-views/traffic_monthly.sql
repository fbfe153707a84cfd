CREATE MATERIALIZED VIEW traffic_monthly AS
SELECT EXTRACT(MONTH FROM visited_at) AS month, COUNT(DISTINCT buyer_id) AS visitors, MIN(seconds) AS shortest
FROM visits
GROUP BY 1;
