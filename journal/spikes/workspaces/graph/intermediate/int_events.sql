CREATE MATERIALIZED VIEW int_events AS
WITH unioned AS (
  SELECT event_id, user_id, event_at, event_name, document_id, duration_ms, origin,
    CAST(NULL AS TEXT) AS page_path, CAST(NULL AS TEXT) AS page_title, CAST(NULL AS TEXT) AS utm_source, CAST(NULL AS TEXT) AS utm_medium,
    CAST(NULL AS TEXT) AS utm_campaign, CAST(NULL AS TEXT) AS referrer_host, CAST(NULL AS INT) AS load_ms, locale, user_agent, ip
  FROM stg_tracks
  UNION ALL
  SELECT event_id, user_id, event_at, 'page_viewed', NULL, NULL, NULL,
    page_path, page_title, utm_source, utm_medium, utm_campaign, referrer_host, load_ms, locale, user_agent, ip
  FROM stg_pages
)
SELECT *,
  CAST(event_at AS DATE) AS event_date,
  CASE WHEN user_agent ILIKE '%ipad%' THEN 'tablet' WHEN user_agent ILIKE '%mobile%' THEN 'phone' ELSE 'desktop' END AS device_type,
  CASE WHEN user_agent LIKE '%Firefox%' THEN 'Firefox' WHEN user_agent LIKE '%Chrome%' THEN 'Chrome' WHEN user_agent LIKE '%Safari%' THEN 'Safari' ELSE 'Other' END AS browser
FROM unioned;
