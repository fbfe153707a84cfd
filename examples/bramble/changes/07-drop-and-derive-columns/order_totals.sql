CREATE MATERIALIZED VIEW order_totals AS
SELECT order_id, COUNT(*) AS lines, SUM(net) AS net, AVG(net) AS mean_line
FROM sold_lines
GROUP BY order_id;
