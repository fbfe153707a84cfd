CREATE MATERIALIZED VIEW product_days AS
SELECT product_id, CAST(happened_at AS DATE) AS event_day, COUNT(*) FILTER (WHERE kind = 'view') AS views, COUNT(*) FILTER (WHERE kind = 'basket') AS baskets
FROM events
WHERE product_id IS NOT NULL
GROUP BY 1, 2;
