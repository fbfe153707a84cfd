CREATE MATERIALIZED VIEW weekly_retention AS
SELECT CAST(date_trunc('week', m.first_seen_at) AS DATE) AS cohort_week, (d.event_date - CAST(m.first_seen_at AS DATE)) / 7 AS weeks_since,
  count(DISTINCT d.user_id) AS users, sum(d.sessions) AS sessions
FROM int_user_days d JOIN int_user_milestones m ON m.user_id = d.user_id
GROUP BY 1, 2;
