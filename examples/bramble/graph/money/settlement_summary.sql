CREATE MATERIALIZED VIEW settlement_summary AS
SELECT CASE WHEN owed IS NULL THEN 'orphan' WHEN paid IS NULL THEN 'unpaid' WHEN paid < owed THEN 'short' ELSE 'settled' END AS standing,
       COUNT(*) AS cases, SUM(COALESCE(owed, 0) - COALESCE(paid, 0)) AS gap
FROM order_settlement
GROUP BY 1;
