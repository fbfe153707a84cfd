CREATE TABLE charges (
  id BIGINT PRIMARY KEY, account_id BIGINT NOT NULL, status TEXT NOT NULL, amount NUMERIC(10, 2) NOT NULL, discount NUMERIC(10, 2),
  charged_at TIMESTAMP NOT NULL
);
