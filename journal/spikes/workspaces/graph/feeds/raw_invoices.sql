CREATE MATERIALIZED VIEW raw_invoices AS
SELECT id, account_id, amount_cents, status, TIMESTAMP '2026-03-01' + CAST(trunc(15000 * sqrt(id)) AS INT) * INTERVAL '1 second' AS issued_at
FROM invoice_draws;
