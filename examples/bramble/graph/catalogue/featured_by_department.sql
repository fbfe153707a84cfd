CREATE MATERIALIZED VIEW featured_by_department AS
SELECT s.department, COUNT(*) AS featured, MAX(w.votes) AS most_votes
FROM shelf s
JOIN well_reviewed w USING (listing_id)
GROUP BY s.department;
