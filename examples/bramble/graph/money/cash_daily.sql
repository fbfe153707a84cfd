CREATE MATERIALIZED VIEW cash_daily AS
SELECT moved_at::date AS day, COUNT(*) AS movements, SUM(amount) AS balance, MIN(amount) AS lowest
FROM cash_movements
GROUP BY 1;
