CREATE MATERIALIZED VIEW order_payments AS
SELECT order_id, SUM(amount) AS paid FROM captured_payments GROUP BY order_id;
