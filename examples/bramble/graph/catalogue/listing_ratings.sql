CREATE MATERIALIZED VIEW listing_ratings AS
SELECT listing_id, COUNT(*) AS written, COUNT(stars) AS rated, SUM(stars) AS stars, MIN(stars) AS worst,
       MAX(written_at) AS latest
FROM reviews
GROUP BY listing_id;
