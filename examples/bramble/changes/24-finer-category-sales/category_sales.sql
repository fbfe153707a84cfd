CREATE MATERIALIZED VIEW category_sales AS
SELECT category_id, channel, date_trunc('month', placed_at) AS month, SUM(quantity) AS units, SUM(net) AS net
FROM sold_lines
GROUP BY 1, 2, 3;
