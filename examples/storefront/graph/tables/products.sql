CREATE TABLE products (
  id BIGINT PRIMARY KEY,
  title TEXT NOT NULL,
  department TEXT NOT NULL
);
