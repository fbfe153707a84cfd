CREATE MATERIALIZED VIEW unpaid_by_channel AS
SELECT channel, COUNT(*) AS unpaid, MIN(placed_at) AS oldest
FROM (SELECT channel, placed_at FROM unpaid_guest_orders UNION ALL SELECT channel, placed_at FROM unpaid_member_orders) unpaid
GROUP BY channel;
