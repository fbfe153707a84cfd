CREATE TABLE listings (
  id          BIGINT PRIMARY KEY,
  seller_id   BIGINT NOT NULL,
  category_id BIGINT,
  brand       TEXT,
  list_price  NUMERIC(8,2) NOT NULL,
  state       TEXT NOT NULL
);
