CREATE MATERIALIZED VIEW dim_users AS
SELECT u.user_id, u.email, u.account_id, u.country, u.role, u.plan, u.signup_date, m.first_seen_at, m.last_seen_at, t.first_channel, t.first_landing_page,
  coalesce(s.sessions, 0) AS sessions, coalesce(s.edits, 0) AS edits, s.total_duration_s, s.device_types
FROM int_users u
LEFT JOIN int_user_milestones m ON m.user_id = u.user_id
LEFT JOIN int_first_touch t ON t.user_id = u.user_id
LEFT JOIN int_user_sessions s ON s.user_id = u.user_id;
