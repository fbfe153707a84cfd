CREATE MATERIALIZED VIEW account_revenue AS
SELECT account_id, invoice_month, sum(amount) AS revenue,
  sum(amount) - lag(sum(amount)) OVER (PARTITION BY account_id ORDER BY invoice_month) AS revenue_change
FROM stg_invoices
WHERE status = 'paid'
GROUP BY account_id, invoice_month;
