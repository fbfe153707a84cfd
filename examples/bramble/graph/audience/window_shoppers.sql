CREATE MATERIALIZED VIEW window_shoppers AS
SELECT buyer_id FROM visits
EXCEPT
SELECT buyer_id FROM orders;
