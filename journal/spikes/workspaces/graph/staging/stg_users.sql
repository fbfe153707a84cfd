CREATE MATERIALIZED VIEW stg_users AS
SELECT id AS user_id, account_id, lower(trim(mailbox || mail_host)) AS email, lower(substr(mail_host, 2)) AS email_domain,
  coalesce(lower(role), 'member') AS role, coalesce(upper(country), 'unknown') AS country, CAST(created_on AS DATE) AS signup_date,
  lower(mail_host) = '@example.com' AS is_internal
FROM raw_users;
