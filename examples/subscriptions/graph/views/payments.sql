CREATE MATERIALIZED VIEW payments AS
SELECT id, account_id, amount - coalesce(discount, 0) AS net, charged_at
FROM charges
WHERE status <> 'failed';
