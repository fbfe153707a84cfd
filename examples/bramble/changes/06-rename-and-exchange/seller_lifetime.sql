CREATE MATERIALIZED VIEW seller_lifetime AS
SELECT seller_id, SUM(items) AS units, SUM(net) AS net, MAX(day) AS last_sale, MAX(dearest) AS dearest
FROM seller_daily
GROUP BY seller_id;
