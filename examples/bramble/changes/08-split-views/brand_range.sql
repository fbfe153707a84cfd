CREATE MATERIALIZED VIEW brand_range AS
SELECT brand, department, MIN(list_price) AS lowest, MAX(list_price) AS highest FROM shelf GROUP BY brand, department;
