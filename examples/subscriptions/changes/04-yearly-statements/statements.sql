CREATE MATERIALIZED VIEW statements AS
SELECT id, account_id, net, charged_at, sum(net) OVER (PARTITION BY account_id, date_trunc('year', charged_at) ORDER BY charged_at, id) AS paid_so_far
FROM payments;
