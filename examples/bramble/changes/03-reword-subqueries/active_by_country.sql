CREATE MATERIALIZED VIEW active_by_country AS
SELECT b.country, b.membership, COUNT(*) AS people
FROM buyers b
WHERE EXISTS (SELECT 1 FROM active_buyers a WHERE a.buyer_id = b.id)
GROUP BY b.country, b.membership;
