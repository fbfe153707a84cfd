CREATE MATERIALIZED VIEW live_orders AS
SELECT * FROM orders WHERE NOT (status IN ('cancelled'));
