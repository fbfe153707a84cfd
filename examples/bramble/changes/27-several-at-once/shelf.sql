CREATE MATERIALIZED VIEW shelf AS
SELECT l.id AS listing_id, l.seller_id, s.country, s.tier, l.brand, l.list_price, c.department
FROM listings l
JOIN sellers s ON s.id = l.seller_id
LEFT JOIN categories c ON c.id = l.category_id
WHERE NOT (s.is_suspended = TRUE OR l.state NOT IN ('active', 'paused'));
