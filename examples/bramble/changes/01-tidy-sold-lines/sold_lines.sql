CREATE MATERIALIZED VIEW sold_lines AS
WITH kept AS (SELECT id, buyer_id, channel, coupon, placed_at FROM live_orders)
SELECT line.id AS line_id, kept.id AS order_id, item.seller_id, item.id AS listing_id, item.category_id, kept.buyer_id,
       kept.channel, kept.coupon, kept.placed_at, line.quantity, line.unit_price,
       line.unit_price * line.quantity - COALESCE(line.discount, 0) AS net
FROM listings item, kept, order_lines line
WHERE line.listing_id = item.id AND kept.id = line.order_id;
