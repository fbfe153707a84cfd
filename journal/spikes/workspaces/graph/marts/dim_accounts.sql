CREATE MATERIALIZED VIEW dim_accounts AS
SELECT a.*, d.active_days, d.events, d.peak_users, r.revenue
FROM stg_accounts a
LEFT JOIN (SELECT account_id, count(*) AS active_days, sum(events) AS events, max(active_users) AS peak_users FROM account_daily GROUP BY account_id) d ON d.account_id = a.account_id
LEFT JOIN (SELECT account_id, sum(revenue) AS revenue FROM account_revenue GROUP BY account_id) r ON r.account_id = a.account_id;
