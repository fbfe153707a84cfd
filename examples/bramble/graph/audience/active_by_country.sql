CREATE MATERIALIZED VIEW active_by_country AS
SELECT b.country, b.membership, COUNT(*) AS people
FROM buyers b
WHERE b.id IN (SELECT buyer_id FROM active_buyers)
GROUP BY b.country, b.membership;
