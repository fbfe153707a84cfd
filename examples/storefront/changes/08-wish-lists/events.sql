CREATE MATERIALIZED VIEW events AS
SELECT md5('web-' || hit_no) AS event_id, 'web' AS platform, visitor_id, happened_at, CASE WHEN kind = 'wish' THEN 'basket' ELSE kind END AS kind, product_id, url AS place, referrer, load_ms, agent
FROM web_events
UNION ALL
SELECT md5('app-' || hit_no), 'app', visitor_id, happened_at, CASE WHEN kind = 'wish' THEN 'basket' ELSE kind END, product_id, screen, NULL, load_ms, device
FROM app_hits;
