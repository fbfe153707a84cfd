CREATE MATERIALIZED VIEW visit_events AS
WITH gaps AS (
  SELECT *, LAG(happened_at) OVER (PARTITION BY visitor_id ORDER BY happened_at, event_id) AS previous_at FROM events
), starts AS (
  SELECT *, CASE WHEN previous_at IS NULL OR happened_at - previous_at > INTERVAL '30 minutes' THEN 1 ELSE 0 END AS is_start FROM gaps
)
SELECT *, SUM(is_start) OVER (PARTITION BY visitor_id ORDER BY happened_at, event_id ROWS UNBOUNDED PRECEDING) AS visit_no
FROM starts;
