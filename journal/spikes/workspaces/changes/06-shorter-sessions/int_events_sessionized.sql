CREATE MATERIALIZED VIEW int_events_sessionized AS
WITH lagged AS (
  SELECT *, lag(event_at) OVER (PARTITION BY user_id ORDER BY event_at, event_id) AS previous_event_at FROM int_events
), flagged AS (
  SELECT *, CASE WHEN previous_event_at IS NULL OR extract(epoch FROM event_at - previous_event_at) > 1200 THEN 1 ELSE 0 END AS is_new_session FROM lagged
), numbered AS (
  SELECT *, sum(is_new_session) OVER (PARTITION BY user_id ORDER BY event_at, event_id ROWS BETWEEN UNBOUNDED PRECEDING AND CURRENT ROW) AS session_number FROM flagged
)
SELECT *,
  md5(CAST(user_id AS TEXT) || '-' || CAST(session_number AS TEXT)) AS session_id,
  row_number() OVER (PARTITION BY user_id, session_number ORDER BY event_at, event_id) AS event_number
FROM numbered;
