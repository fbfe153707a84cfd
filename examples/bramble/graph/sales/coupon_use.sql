CREATE MATERIALIZED VIEW coupon_use AS
SELECT coupon, channel, COUNT(*) AS uses, COUNT(buyer_id) AS signed_in, SUM(shipping_fee) AS shipping
FROM live_orders
GROUP BY coupon, channel;
