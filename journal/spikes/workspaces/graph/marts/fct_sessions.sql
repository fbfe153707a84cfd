CREATE MATERIALIZED VIEW fct_sessions AS
SELECT s.*, CAST(s.started_at AS DATE) AS session_date,
  CAST(extract(epoch FROM s.ended_at - s.started_at) AS BIGINT) AS duration_s,
  s.events = 1 AS is_bounce,
  CASE WHEN s.utm_medium = 'cpc' THEN 'paid' WHEN s.utm_medium = 'email' THEN 'email'
    WHEN s.utm_medium = 'social' OR s.referrer_host LIKE '%linkedin%' THEN 'social'
    WHEN s.referrer_host IN ('google.com', 'bing.com') THEN 'organic' WHEN s.referrer_host IS NULL THEN 'direct' ELSE 'referral' END AS channel,
  u.account_id, u.country, u.plan
FROM int_sessions s LEFT JOIN int_users u ON u.user_id = s.user_id;
