CREATE MATERIALIZED VIEW sold_lines AS
SELECT ol.id AS line_id, ol.order_id, o.buyer_id, o.channel, o.coupon, o.placed_at, ol.listing_id, l.seller_id,
       l.category_id, ol.quantity, ol.unit_price, ol.quantity * ol.unit_price - COALESCE(ol.discount, 0) AS net
FROM order_lines ol
JOIN live_orders o ON o.id = ol.order_id
JOIN listings l ON l.id = ol.listing_id;
