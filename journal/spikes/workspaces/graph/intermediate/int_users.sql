CREATE MATERIALIZED VIEW int_users AS
SELECT u.*, a.account_name, a.plan, a.industry, a.segment
FROM stg_users u LEFT JOIN stg_accounts a ON a.account_id = u.account_id;
