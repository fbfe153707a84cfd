CREATE MATERIALIZED VIEW visits AS
WITH numbered AS (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY visitor_id, visit_no ORDER BY happened_at, event_id) AS step FROM visit_events
)
SELECT
  visitor_id, visit_no, MIN(happened_at) AS began_at, MAX(happened_at) AS ended_at, COUNT(*) AS events,
  MAX(CASE WHEN step = 1 THEN place END) AS landing, MAX(CASE WHEN step = 1 THEN platform END) AS platform,
  COUNT(*) FILTER (WHERE kind = 'basket') AS baskets, COUNT(*) FILTER (WHERE kind = 'checkout') AS checkouts
FROM numbered
GROUP BY visitor_id, visit_no;
