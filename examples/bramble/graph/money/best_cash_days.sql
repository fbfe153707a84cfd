CREATE MATERIALIZED VIEW best_cash_days AS
SELECT day, balance FROM cash_daily ORDER BY balance DESC, day LIMIT 10;
