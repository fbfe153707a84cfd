CREATE TABLE order_lines (
  id         BIGINT PRIMARY KEY,
  order_id   BIGINT NOT NULL,
  listing_id BIGINT NOT NULL,
  quantity   INT NOT NULL,
  unit_price NUMERIC(8,2) NOT NULL,
  discount   NUMERIC(6,2)
);
