-- The tracker sends some messages twice.
CREATE MATERIALIZED VIEW visits AS
SELECT id, account_id, lower(url) AS url, coalesce(referrer, 'direct') AS referrer, device, seconds, viewed_at
FROM (SELECT *, row_number() OVER (PARTITION BY message_id ORDER BY viewed_at, id) AS copy FROM page_views) numbered
WHERE copy = 1;
