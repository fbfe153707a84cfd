CREATE TABLE track_draws (
  id BIGINT PRIMARY KEY,
  resent INT NOT NULL,
  power_user INT,
  seconds_off INT NOT NULL,
  event TEXT NOT NULL,
  document_no INT NOT NULL,
  duration_ms INT NOT NULL,
  origin TEXT NOT NULL,
  context TEXT NOT NULL,
  user_agent TEXT NOT NULL,
  ip TEXT
);
