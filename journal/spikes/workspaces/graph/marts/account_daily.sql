CREATE MATERIALIZED VIEW account_daily AS
SELECT account_id, event_date AS activity_date, count(*) AS events, count(DISTINCT user_id) AS active_users,
  count(*) FILTER (WHERE event_name = 'document_created') AS documents_created
FROM fct_events
WHERE account_id IS NOT NULL
GROUP BY account_id, event_date;
