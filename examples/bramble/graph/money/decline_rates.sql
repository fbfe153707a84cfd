CREATE MATERIALIZED VIEW decline_rates AS
SELECT method, SUM(attempts) AS attempts, SUM(attempts) FILTER (WHERE outcome = 'declined') AS declined
FROM payment_attempts
GROUP BY method;
