-- The last click gets the credit.
CREATE MATERIALIZED VIEW attributed_orders AS
SELECT order_id, placed_at, euros, campaign_id
FROM (
  SELECT o.order_id, o.placed_at, o.euros, c.campaign_id, ROW_NUMBER() OVER (PARTITION BY o.order_id ORDER BY c.clicked_at DESC, c.click_id DESC) AS recency
  FROM order_values o
  JOIN advert_clicks c ON c.visitor_id = o.visitor_id AND c.clicked_at BETWEEN o.placed_at - INTERVAL '14 days' AND o.placed_at
) touches
WHERE recency = 1;
