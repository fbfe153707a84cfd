CREATE MATERIALIZED VIEW visit_gaps AS
SELECT id, account_id, device, seconds, viewed_at, lag(viewed_at) OVER (PARTITION BY account_id ORDER BY viewed_at, id) AS previous_at
FROM visits
WHERE account_id IS NOT NULL;
