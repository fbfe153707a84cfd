CREATE MATERIALIZED VIEW seller_totals AS
SELECT seller_id, SUM(units) AS units, SUM(net) AS net, MAX(day) AS last_sale, MAX(dearest) AS dearest
FROM seller_daily
GROUP BY seller_id;
