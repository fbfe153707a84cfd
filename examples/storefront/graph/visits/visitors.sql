CREATE MATERIALIZED VIEW visitors AS
SELECT visitor_id, MIN(began_at) AS first_seen_at, MAX(ended_at) AS last_seen_at, COUNT(*) AS visits FROM visits GROUP BY visitor_id;
