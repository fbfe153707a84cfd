CREATE MATERIALIZED VIEW shop_totals AS
SELECT shop, count(*) AS order_count, sum(amount) AS amount FROM orders GROUP BY shop;
