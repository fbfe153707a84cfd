CREATE MATERIALIZED VIEW daily_active_users AS
SELECT event_date, plan, country, count(DISTINCT user_id) AS active_users, count(DISTINCT account_id) AS active_accounts, count(*) AS events
FROM fct_events
GROUP BY event_date, plan, country;
