CREATE TABLE orders (
  id           BIGINT PRIMARY KEY,
  buyer_id     BIGINT,
  channel      TEXT NOT NULL,
  status       TEXT NOT NULL,
  coupon       TEXT,
  shipping_fee NUMERIC(6,2) NOT NULL,
  placed_at    TIMESTAMP NOT NULL
);
