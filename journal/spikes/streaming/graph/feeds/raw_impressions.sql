CREATE MATERIALIZED VIEW raw_impressions AS
SELECT id AS impression_id, 1 + viewer_seed % (id / 5 + 50) AS viewer_id, title_id, shelf, slot, clicked,
  TIMESTAMP '2026-05-01' + CAST(trunc(4700 * sqrt(id)) AS INT) * INTERVAL '1 second' AS shown_at
FROM browse_draws;
