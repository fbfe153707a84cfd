CREATE TABLE categories (
  id             BIGINT PRIMARY KEY,
  category_name  TEXT NOT NULL,
  department     TEXT NOT NULL,
  commission_pct NUMERIC(4,1) NOT NULL
);
