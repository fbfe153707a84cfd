CREATE MATERIALIZED VIEW cash_movements AS
SELECT 'payment' AS kind, paid_at AS moved_at, amount FROM captured_payments
UNION ALL
SELECT 'refund', refunded_at, -amount FROM refunds;
