CREATE TABLE web_draws (
  id BIGINT PRIMARY KEY,
  resent INT NOT NULL,
  crawler_no INT,
  seconds_off INT NOT NULL,
  kind TEXT NOT NULL,
  product_id BIGINT,
  url TEXT NOT NULL,
  referrer TEXT,
  agent TEXT NOT NULL,
  load_ms INT NOT NULL
);
