CREATE MATERIALIZED VIEW int_user_milestones AS
SELECT user_id, min(event_at) AS first_seen_at, max(event_at) AS last_seen_at,
  min(CASE WHEN event_name = 'document_created' THEN event_at END) AS first_created_at,
  min(CASE WHEN event_name = 'document_shared' THEN event_at END) AS first_shared_at,
  min(CASE WHEN event_name = 'upgrade_clicked' THEN event_at END) AS first_upgrade_at
FROM int_events
GROUP BY user_id;
