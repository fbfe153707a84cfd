CREATE MATERIALIZED VIEW coupon_totals AS
SELECT coupon, COUNT(*) AS uses, AVG(shipping_fee) AS mean_shipping FROM live_orders WHERE coupon IS NOT NULL GROUP BY coupon;
