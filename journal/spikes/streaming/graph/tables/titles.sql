CREATE TABLE titles (
  id BIGINT PRIMARY KEY,
  name TEXT NOT NULL,
  genre TEXT NOT NULL,
  minutes INT NOT NULL,
  is_original BOOLEAN NOT NULL
);
