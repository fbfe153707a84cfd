CREATE MATERIALIZED VIEW above_average_sellers AS
SELECT s.seller_id, s.tier, s.net
FROM seller_scorecard s
WHERE s.net > (SELECT AVG(peer.net) FROM seller_scorecard peer WHERE peer.tier = s.tier);
