CREATE MATERIALIZED VIEW live_orders AS
SELECT * FROM orders WHERE status <> 'cancelled';
