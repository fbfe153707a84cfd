CREATE MATERIALIZED VIEW brand_reach AS
SELECT department, brand, COUNT(*) AS offers, COUNT(DISTINCT seller_id) AS shops FROM shelf GROUP BY department, brand;
