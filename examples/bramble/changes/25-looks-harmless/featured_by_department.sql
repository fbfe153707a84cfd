CREATE MATERIALIZED VIEW featured_by_department AS
SELECT s.department, COUNT(*) AS featured, MAX(w.votes) AS most_votes
FROM shelf s
LEFT JOIN well_reviewed w ON w.listing_id = s.listing_id AND s.list_price > 10
GROUP BY s.department;
