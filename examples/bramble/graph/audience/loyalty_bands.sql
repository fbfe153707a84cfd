CREATE MATERIALIZED VIEW loyalty_bands AS
SELECT country, CASE WHEN purchases = 0 THEN 'none' WHEN purchases < 5 THEN 'casual' ELSE 'loyal' END AS band, COUNT(*) AS people
FROM founder_history
GROUP BY 1, 2;
