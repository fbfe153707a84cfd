CREATE MATERIALIZED VIEW latest_tickets AS
SELECT DISTINCT ON (account_id) account_id, priority, body, opened_at
FROM tickets
ORDER BY account_id, opened_at DESC, id DESC;
