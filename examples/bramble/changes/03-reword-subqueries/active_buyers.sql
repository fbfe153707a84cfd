CREATE MATERIALIZED VIEW active_buyers AS
SELECT DISTINCT buyer_id
FROM (SELECT buyer_id FROM reviews UNION ALL SELECT buyer_id FROM orders WHERE status = 'delivered') seen;
