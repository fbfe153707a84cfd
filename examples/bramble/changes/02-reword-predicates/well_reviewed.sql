CREATE MATERIALIZED VIEW well_reviewed AS
SELECT listing_id, COUNT(*) AS praise, SUM(helpful_votes) AS votes
FROM reviews
WHERE stars IS NOT NULL AND stars > 3
GROUP BY listing_id
HAVING COUNT(stars) > 2;
