CREATE MATERIALIZED VIEW reviewing_customers AS
SELECT DISTINCT buyer_id FROM visits WHERE buyer_id NOT IN (SELECT buyer_id FROM orders);
