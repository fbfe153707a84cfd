CREATE TABLE refunds (
  id          BIGINT PRIMARY KEY,
  line_id     BIGINT NOT NULL,
  reason      TEXT,
  amount      NUMERIC(9,2) NOT NULL,
  refunded_at TIMESTAMP NOT NULL
);
