CREATE MATERIALIZED VIEW top_sellers AS
SELECT country, place, seller_id, net
FROM (SELECT country, seller_id, net, ROW_NUMBER() OVER (PARTITION BY country ORDER BY net DESC, seller_id) AS place
      FROM seller_scorecard) ranked
WHERE place <= 10;
