CREATE TABLE invoice_draws (
  id BIGINT PRIMARY KEY,
  account_id BIGINT NOT NULL,
  amount_cents BIGINT NOT NULL,
  status TEXT NOT NULL
);
