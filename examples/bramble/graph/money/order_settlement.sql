CREATE MATERIALIZED VIEW order_settlement AS
SELECT COALESCE(t.order_id, p.order_id) AS order_id, t.net AS owed, p.paid
FROM order_totals t
FULL JOIN (SELECT order_id, SUM(amount) AS paid FROM captured_payments GROUP BY order_id) p ON p.order_id = t.order_id;
