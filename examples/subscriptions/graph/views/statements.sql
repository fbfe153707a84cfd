CREATE MATERIALIZED VIEW statements AS
SELECT id, account_id, net, charged_at, sum(net) OVER (PARTITION BY account_id ORDER BY charged_at, id) AS paid_so_far
FROM payments;
