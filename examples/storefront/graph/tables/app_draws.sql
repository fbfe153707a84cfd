CREATE TABLE app_draws (
  id BIGINT PRIMARY KEY,
  hours_late INT NOT NULL,
  kind TEXT NOT NULL,
  product_id BIGINT,
  screen TEXT NOT NULL,
  device TEXT NOT NULL,
  load_ms INT NOT NULL
);
