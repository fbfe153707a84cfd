CREATE MATERIALIZED VIEW orders AS
SELECT id AS order_id, 1 + visitor_seed % (id / 2 + 40) AS visitor_id, TIMESTAMP '2026-03-01' + CAST(trunc(3600 * sqrt(id * 3)) AS INT) * INTERVAL '1 second' AS placed_at,
  product_id, currency_no, amount, state
FROM order_draws;
