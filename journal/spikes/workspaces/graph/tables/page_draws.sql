CREATE TABLE page_draws (
  id BIGINT PRIMARY KEY,
  resent INT NOT NULL,
  seconds_off INT NOT NULL,
  section TEXT NOT NULL,
  page_no INT NOT NULL,
  utm TEXT,
  referrer TEXT,
  title TEXT NOT NULL,
  load_ms INT NOT NULL,
  context TEXT NOT NULL,
  user_agent TEXT NOT NULL,
  ip TEXT
);
