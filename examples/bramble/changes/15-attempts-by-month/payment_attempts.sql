CREATE MATERIALIZED VIEW payment_attempts AS
SELECT method, outcome, date_trunc('month', paid_at) AS month, COUNT(*) AS attempts, SUM(amount) AS amount, MAX(amount) AS largest
FROM payments
GROUP BY method, outcome, date_trunc('month', paid_at);
