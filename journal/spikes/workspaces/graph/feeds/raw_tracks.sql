CREATE MATERIALIZED VIEW raw_tracks AS
SELECT id AS row_id, 'ajs-t-' || CAST(id - resent AS TEXT) AS message_id,
  CAST(coalesce(power_user, 1 + visit * 48271 % 2147483647 % (visit / 2 + 40)) AS TEXT) AS user_id, event,
  TIMESTAMP '2026-03-01' + CAST(trunc(9000 * sqrt(visit)) AS INT) * INTERVAL '1 second' + (id % 10 * 100 + seconds_off) * INTERVAL '1 second' AS sent_at,
  '{"document_id": "' || CAST(document_no AS TEXT) || '", "duration_ms": ' || CAST(duration_ms AS TEXT) || ', "origin": "' || origin || '"}' AS properties,
  context, user_agent, ip
FROM (SELECT *, id / 10 AS visit FROM track_draws) drawn;
