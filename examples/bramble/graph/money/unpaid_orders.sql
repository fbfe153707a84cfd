CREATE MATERIALIZED VIEW unpaid_orders AS
SELECT o.id AS order_id, o.buyer_id, o.channel, o.placed_at
FROM live_orders o
WHERE NOT EXISTS (SELECT 1 FROM captured_payments p WHERE p.order_id = o.id);
