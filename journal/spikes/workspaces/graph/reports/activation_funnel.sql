CREATE MATERIALIZED VIEW activation_funnel AS
SELECT CAST(date_trunc('week', m.first_seen_at) AS DATE) AS cohort_week, t.first_channel, count(*) AS seen, count(m.first_created_at) AS created,
  count(*) FILTER (WHERE m.first_shared_at > m.first_created_at) AS shared,
  count(*) FILTER (WHERE m.first_shared_at > m.first_created_at AND m.first_upgrade_at > m.first_shared_at) AS upgraded
FROM int_user_milestones m JOIN int_first_touch t ON t.user_id = m.user_id
GROUP BY 1, 2;
