CREATE MATERIALIZED VIEW unpaid_member_orders AS
SELECT o.id AS order_id, o.buyer_id, o.channel, o.placed_at, b.country
FROM live_orders o
LEFT JOIN captured_payments p ON p.order_id = o.id
LEFT JOIN buyers b ON b.id = o.buyer_id
WHERE p.id IS NULL AND o.buyer_id IS NOT NULL;
