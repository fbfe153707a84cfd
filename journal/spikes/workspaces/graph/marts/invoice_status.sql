CREATE MATERIALIZED VIEW invoice_status AS
SELECT status, count(*) AS invoices, sum(amount) AS amount FROM stg_invoices GROUP BY status;
