CREATE MATERIALIZED VIEW large_orders AS
SELECT note, count(*) AS order_count FROM orders WHERE amount > 50 GROUP BY note;
