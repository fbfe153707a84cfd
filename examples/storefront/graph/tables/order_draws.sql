CREATE TABLE order_draws (
  id BIGINT PRIMARY KEY,
  visitor_seed INT NOT NULL,
  product_id BIGINT NOT NULL,
  currency_no INT NOT NULL,
  amount NUMERIC(9, 2) NOT NULL,
  state TEXT NOT NULL
);
