CREATE MATERIALIZED VIEW reviewing_customers AS
SELECT buyer_id FROM visits
EXCEPT
SELECT buyer_id FROM orders;
