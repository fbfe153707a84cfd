CREATE TABLE raw_users (
  id BIGINT PRIMARY KEY,
  account_id BIGINT NOT NULL,
  mailbox TEXT NOT NULL,
  mail_host TEXT NOT NULL,
  role TEXT,
  country TEXT,
  created_on TEXT NOT NULL
);
