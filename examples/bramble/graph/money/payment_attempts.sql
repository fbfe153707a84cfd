CREATE MATERIALIZED VIEW payment_attempts AS
SELECT method, outcome, paid_at::date AS day, COUNT(*) AS attempts, SUM(amount) AS amount, MAX(amount) AS largest
FROM payments
GROUP BY method, outcome, paid_at::date;
