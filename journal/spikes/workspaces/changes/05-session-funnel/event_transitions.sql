CREATE MATERIALIZED VIEW event_transitions AS
SELECT event_name, coalesce(next_event, 'exit') AS next_event, count(*) AS transitions
FROM (SELECT event_name, lead(event_name) OVER (PARTITION BY session_id ORDER BY event_at, event_id) AS next_event FROM int_events_sessionized) steps
GROUP BY 1, 2;
