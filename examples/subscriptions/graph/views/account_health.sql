CREATE MATERIALIZED VIEW account_health AS
SELECT a.id, a.email, a.plan, v.sessions, v.last_seen_at, t.priority, t.body LIKE '%cancel%' AS wants_to_leave
FROM accounts a
LEFT JOIN account_activity v ON v.account_id = a.id
LEFT JOIN latest_tickets t ON t.account_id = a.id;
