CREATE MATERIALIZED VIEW listing_interest AS
SELECT listing_id, COUNT(buyer_id) AS hits, SUM(seconds) AS seconds, COUNT(*) FILTER (WHERE seconds < 10) AS bounces
FROM visits
WHERE seconds < 850
GROUP BY listing_id;
