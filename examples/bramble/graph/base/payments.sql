CREATE TABLE payments (
  id       BIGINT PRIMARY KEY,
  order_id BIGINT NOT NULL,
  method   TEXT NOT NULL,
  outcome  TEXT NOT NULL,
  amount   NUMERIC(9,2) NOT NULL,
  paid_at  TIMESTAMP NOT NULL
);
