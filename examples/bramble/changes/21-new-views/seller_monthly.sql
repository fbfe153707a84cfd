CREATE MATERIALIZED VIEW seller_monthly AS
SELECT seller_id, date_trunc('month', placed_at) AS month, SUM(net) AS net, MAX(unit_price) AS dearest,
       COUNT(DISTINCT buyer_id) AS customers
FROM sold_lines
GROUP BY 1, 2;
