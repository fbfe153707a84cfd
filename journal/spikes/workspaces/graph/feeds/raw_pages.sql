CREATE MATERIALIZED VIEW raw_pages AS
SELECT id AS row_id, 'ajs-p-' || CAST(id - resent AS TEXT) AS message_id,
  CAST(1 + visit * 48271 % 2147483647 % (visit / 2 + 40) AS TEXT) AS user_id,
  TIMESTAMP '2026-03-01' + CAST(trunc(9000 * sqrt(visit)) AS INT) * INTERVAL '1 second' + (id % 7 * 140 + seconds_off) * INTERVAL '1 second' AS sent_at,
  'https://app.example.com/' || section || '/' || CAST(page_no AS TEXT) || coalesce(utm, '') AS url,
  referrer, title, load_ms, context, user_agent, ip
FROM (SELECT *, id / 7 AS visit FROM page_draws) drawn;
