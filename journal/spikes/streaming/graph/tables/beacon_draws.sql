CREATE TABLE beacon_draws (
  id BIGINT PRIMARY KEY,
  resent INT NOT NULL,
  seconds_off INT NOT NULL,
  action TEXT NOT NULL,
  played_ms INT NOT NULL,
  stalled_ms INT,
  bitrate TEXT NOT NULL,
  edge TEXT NOT NULL,
  player TEXT NOT NULL
);
