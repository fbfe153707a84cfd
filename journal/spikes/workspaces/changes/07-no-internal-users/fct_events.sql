CREATE MATERIALIZED VIEW fct_events AS
SELECT e.event_id, e.session_id, e.user_id, e.event_at, e.event_date, e.event_name, e.event_number, e.document_id, e.duration_ms, e.origin,
  e.page_path, e.page_title, e.utm_source, e.utm_medium, e.utm_campaign, e.referrer_host, e.load_ms, e.locale, e.library_version, e.device_type, e.browser,
  u.account_id, u.country, u.role, u.plan, u.segment
FROM int_events_sessionized e LEFT JOIN int_users u ON u.user_id = e.user_id
WHERE NOT coalesce(u.is_internal, false);
