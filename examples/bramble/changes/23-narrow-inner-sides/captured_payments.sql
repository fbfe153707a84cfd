CREATE MATERIALIZED VIEW captured_payments AS
SELECT id, order_id, method, amount, paid_at FROM payments WHERE outcome = 'captured' AND method <> 'voucher';
