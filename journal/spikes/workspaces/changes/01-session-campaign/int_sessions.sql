CREATE MATERIALIZED VIEW int_sessions AS
SELECT session_id, user_id, session_number,
  min(event_at) AS started_at,
  max(event_at) AS ended_at,
  count(*) AS events,
  sum(CASE WHEN event_name = 'page_viewed' THEN 1 ELSE 0 END) AS page_views,
  count(DISTINCT document_id) AS documents,
  sum(CASE WHEN event_name = 'document_edited' THEN 1 ELSE 0 END) AS edits,
  coalesce(sum(duration_ms), 0) AS engaged_ms,
  max(CASE WHEN event_number = 1 THEN device_type END) AS device_type,
  max(CASE WHEN event_number = 1 THEN page_path END) AS landing_page,
  max(utm_source) AS utm_source,
  max(utm_medium) AS utm_medium,
  max(utm_campaign) AS utm_campaign,
  count(DISTINCT page_path) AS distinct_pages,
  max(referrer_host) AS referrer_host,
  bool_or(event_name = 'upgrade_clicked') AS clicked_upgrade
FROM int_events_sessionized
GROUP BY session_id, user_id, session_number;
