CREATE MATERIALIZED VIEW events AS
SELECT md5('web-' || hit_no) AS event_id, 'web' AS platform, visitor_id, happened_at, kind, product_id, url AS place, referrer, load_ms
FROM web_events
UNION ALL
SELECT md5('app-' || hit_no), 'app', visitor_id, happened_at, kind, product_id, screen, NULL, load_ms
FROM app_hits;
