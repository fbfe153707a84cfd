CREATE MATERIALIZED VIEW stg_pages AS
WITH numbered AS (
  SELECT *, row_number() OVER (PARTITION BY message_id ORDER BY sent_at, row_id) AS copy_no FROM raw_pages
)
SELECT
  message_id AS event_id,
  CAST(user_id AS BIGINT) AS user_id,
  sent_at AS event_at,
  lower(split_part(split_part(url, 'example.com', 2), '?', 1)) AS page_path,
  title AS page_title,
  nullif(split_part(split_part(url, 'utm_source=', 2), '&', 1), '') AS utm_source,
  nullif(split_part(split_part(url, 'utm_medium=', 2), '&', 1), '') AS utm_medium,
  nullif(split_part(split_part(url, 'utm_campaign=', 2), '&', 1), '') AS utm_campaign,
  replace(split_part(referrer, '/', 3), 'www.', '') AS referrer_host,
  load_ms,
  CAST(context AS JSON) ->> 'locale' AS locale,
  user_agent,
  ip
FROM numbered
WHERE copy_no = 1;
