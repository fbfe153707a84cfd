CREATE MATERIALIZED VIEW cheapest_offers AS
SELECT DISTINCT ON (brand) brand, listing_id, list_price FROM shelf ORDER BY brand, list_price, listing_id;
