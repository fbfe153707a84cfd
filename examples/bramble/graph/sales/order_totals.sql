CREATE MATERIALIZED VIEW order_totals AS
SELECT order_id, COUNT(*) AS lines, SUM(net) AS net, COUNT(DISTINCT seller_id) AS shops
FROM sold_lines
GROUP BY order_id;
