CREATE MATERIALIZED VIEW never_sold AS
SELECT listing_id, seller_id, list_price
FROM shelf s
WHERE NOT EXISTS (SELECT 1 FROM order_lines ol WHERE ol.listing_id = s.listing_id);
