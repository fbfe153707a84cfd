CREATE MATERIALIZED VIEW stg_impressions AS
SELECT *, CAST(shown_at AS DATE) AS shown_date, replace(shelf, '_', ' ') AS shelf_name FROM raw_impressions;
