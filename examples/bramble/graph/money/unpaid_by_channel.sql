CREATE MATERIALIZED VIEW unpaid_by_channel AS
SELECT channel, COUNT(*) AS unpaid, MIN(placed_at) AS oldest FROM unpaid_orders GROUP BY channel;
