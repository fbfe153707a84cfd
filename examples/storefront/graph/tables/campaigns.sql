CREATE TABLE campaigns (
  id BIGINT PRIMARY KEY,
  title TEXT NOT NULL,
  medium TEXT NOT NULL
);
