CREATE MATERIALIZED VIEW most_visited AS
SELECT listing_id, hits FROM listing_interest ORDER BY hits DESC, listing_id LIMIT 20;
