CREATE MATERIALIZED VIEW coupon_use AS
SELECT coupon, COUNT(*) AS uses, COUNT(buyer_id) AS signed_in, SUM(shipping_fee) AS shipping,
       COUNT(*) - COUNT(buyer_id) AS guests, MIN(placed_at) AS first_use
FROM live_orders
GROUP BY coupon;
