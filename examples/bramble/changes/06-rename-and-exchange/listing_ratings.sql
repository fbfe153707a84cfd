CREATE MATERIALIZED VIEW listing_ratings AS
SELECT listing_id, COUNT(*) AS rated, COUNT(stars) AS written, SUM(stars) AS stars, MIN(stars) AS worst,
       MAX(written_at) AS latest
FROM reviews
GROUP BY listing_id;
