-- A phone that was offline sends its hits hours late.
CREATE MATERIALIZED VIEW app_hits AS
SELECT
  id AS hit_no, 1 + visit * 69621 % 2147483647 % (visit / 3 + 40) AS visitor_id,
  TIMESTAMP '2026-03-01' + CAST(trunc(3600 * sqrt(visit * 2)) AS INT) * INTERVAL '1 second' + (id % 6 * 90 - hours_late * 3600) * INTERVAL '1 second' AS happened_at,
  kind, product_id, screen, device, load_ms
FROM (SELECT *, id / 6 AS visit FROM app_draws) drawn;
