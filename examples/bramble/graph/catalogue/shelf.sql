CREATE MATERIALIZED VIEW shelf AS
SELECT l.id AS listing_id, l.seller_id, s.country, l.brand, l.list_price, c.department
FROM listings l
JOIN sellers s ON s.id = l.seller_id
LEFT JOIN categories c ON c.id = l.category_id
WHERE l.state = 'active' AND NOT s.is_suspended;
