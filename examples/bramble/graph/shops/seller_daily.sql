CREATE MATERIALIZED VIEW seller_daily AS
SELECT seller_id, placed_at::date AS day, COUNT(*) AS lines, SUM(quantity) AS units, SUM(net) AS net,
       MIN(unit_price) AS cheapest, MAX(unit_price) AS dearest
FROM sold_lines
GROUP BY seller_id, placed_at::date;
