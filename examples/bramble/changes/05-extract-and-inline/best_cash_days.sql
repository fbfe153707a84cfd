CREATE MATERIALIZED VIEW best_cash_days AS
SELECT moved_at::date AS day, SUM(amount) AS balance FROM cash_movements GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
