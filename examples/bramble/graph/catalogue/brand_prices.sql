CREATE MATERIALIZED VIEW brand_prices AS
SELECT brand, department, COUNT(*) AS offers, MIN(list_price) AS lowest, MAX(list_price) AS highest,
       COUNT(DISTINCT seller_id) AS shops
FROM shelf
GROUP BY brand, department;
