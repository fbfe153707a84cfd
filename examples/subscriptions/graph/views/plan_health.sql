CREATE MATERIALIZED VIEW plan_health AS
SELECT plan, priority, count(*) AS accounts, sum(sessions) AS sessions, count(*) FILTER (WHERE wants_to_leave) AS leaving
FROM account_health
GROUP BY 1, 2;
