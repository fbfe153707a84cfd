CREATE MATERIALIZED VIEW active_buyers AS
SELECT buyer_id FROM orders WHERE status = 'delivered'
UNION
SELECT buyer_id FROM reviews;
