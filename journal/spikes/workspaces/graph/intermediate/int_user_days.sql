CREATE MATERIALIZED VIEW int_user_days AS
SELECT user_id, event_date, count(*) AS events, count(DISTINCT session_id) AS sessions,
  count(*) FILTER (WHERE event_name = 'document_edited') AS edits, count(*) FILTER (WHERE event_name = 'comment_added') AS comments
FROM int_events_sessionized
GROUP BY user_id, event_date;
