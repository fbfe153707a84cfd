CREATE MATERIALIZED VIEW visits AS
WITH numbered AS (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY visitor_id, visit_no ORDER BY happened_at, event_id) AS step,
    LEAD(event_id) OVER (PARTITION BY visitor_id, visit_no ORDER BY happened_at, event_id) AS next_id
  FROM visit_events
)
SELECT
  visitor_id, visit_no, MIN(happened_at) AS began_at, MAX(happened_at) AS ended_at, COUNT(*) AS events,
  MAX(CASE WHEN step = 1 THEN place END) AS landing, MAX(CASE WHEN step = 1 THEN platform END) AS platform,
  COUNT(*) FILTER (WHERE kind = 'basket') AS baskets, COUNT(*) FILTER (WHERE kind = 'checkout') AS checkouts,
  MAX(CASE WHEN next_id IS NULL THEN place END) AS exit_place, MAX(CASE WHEN step = 1 THEN agent END) AS agent
FROM numbered
GROUP BY visitor_id, visit_no;
