CREATE MATERIALIZED VIEW stg_invoices AS
SELECT id AS invoice_id, account_id, CAST(amount_cents * 0.01 AS NUMERIC(12, 2)) AS amount, status, issued_at, CAST(date_trunc('month', issued_at) AS DATE) AS invoice_month
FROM raw_invoices;
