CREATE MATERIALIZED VIEW seller_daily AS
SELECT seller_id, placed_at::date AS day, COUNT(*) AS lines, SUM(quantity) AS items, SUM(net) AS net,
       MIN(unit_price) AS cheapest, MAX(unit_price) AS dearest, COUNT(DISTINCT buyer_id) AS customers,
       MAX(net) FILTER (WHERE quantity > 1) AS best_bulk_line
FROM sold_lines
GROUP BY seller_id, placed_at::date;
