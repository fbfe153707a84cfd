CREATE MATERIALIZED VIEW listing_ratings AS
SELECT listing_id, COUNT(*) AS rated, COUNT(stars) AS written, SUM(stars) AS stars, ROUND(AVG(stars), 2) AS mean_stars,
       MAX(written_at) AS latest
FROM reviews
GROUP BY listing_id;
