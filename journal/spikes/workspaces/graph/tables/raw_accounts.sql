CREATE TABLE raw_accounts (
  id BIGINT PRIMARY KEY,
  name TEXT NOT NULL,
  plan TEXT NOT NULL,
  industry TEXT,
  seats INT NOT NULL
);
