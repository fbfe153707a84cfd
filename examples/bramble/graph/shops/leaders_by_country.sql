CREATE MATERIALIZED VIEW leaders_by_country AS
SELECT country, SUM(net) AS net, MIN(net) AS entry_bar FROM top_sellers GROUP BY country;
