CREATE MATERIALIZED VIEW never_sold AS
SELECT listing_id, seller_id, list_price FROM shelf WHERE listing_id NOT IN (SELECT listing_id FROM order_lines);
