CREATE MATERIALIZED VIEW advert_clicks AS
SELECT id AS click_id, 1 + visitor_seed % (id / 4 + 40) AS visitor_id, TIMESTAMP '2026-03-01' + CAST(trunc(3600 * sqrt(id * 3 / 2)) AS INT) * INTERVAL '1 second' AS clicked_at, campaign_id, cost
FROM advert_draws;
