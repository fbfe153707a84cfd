-- Eight hits in a row are one visitor's. A few come from crawlers.
CREATE MATERIALIZED VIEW web_hits AS
SELECT
  id AS hit_no, 'w' || CAST(id - resent AS TEXT) AS message_id,
  coalesce(-(visit / 500000 * 100 + crawler_no), 1 + visit * 48271 % 2147483647 % (visit / 6 + 40)) AS visitor_id,
  TIMESTAMP '2026-03-01' + CAST(trunc(3600 * sqrt(visit)) AS INT) * INTERVAL '1 second' + (id % 8 * 240 + seconds_off) * INTERVAL '1 second' AS happened_at,
  kind, product_id, url, referrer, agent, load_ms
FROM (SELECT *, id / 8 AS visit FROM web_draws) drawn;
