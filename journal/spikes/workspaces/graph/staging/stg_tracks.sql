CREATE MATERIALIZED VIEW stg_tracks AS
WITH numbered AS (
  SELECT *, row_number() OVER (PARTITION BY message_id ORDER BY sent_at, row_id) AS copy_no FROM raw_tracks
)
SELECT
  message_id AS event_id,
  CAST(user_id AS BIGINT) AS user_id,
  replace(lower(trim(event)), ' ', '_') AS event_name,
  sent_at AS event_at,
  CAST(CAST(properties AS JSON) ->> 'document_id' AS BIGINT) AS document_id,
  CAST(CAST(properties AS JSON) ->> 'duration_ms' AS INT) AS duration_ms,
  CAST(properties AS JSON) ->> 'origin' AS origin,
  CAST(context AS JSON) ->> 'locale' AS locale,
  user_agent,
  ip
FROM numbered
WHERE copy_no = 1;
