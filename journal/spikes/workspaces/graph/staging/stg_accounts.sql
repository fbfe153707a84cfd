CREATE MATERIALIZED VIEW stg_accounts AS
SELECT id AS account_id, name AS account_name, plan, coalesce(industry, 'Other') AS industry, seats,
  CASE WHEN seats >= 500 THEN 'enterprise' WHEN seats >= 50 THEN 'mid-market' ELSE 'smb' END AS segment
FROM raw_accounts;
