CREATE MATERIALIZED VIEW window_shoppers AS
SELECT buyer_id, listing_id FROM reviews
INTERSECT
SELECT buyer_id, listing_id FROM sold_lines;
