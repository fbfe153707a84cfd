CREATE TABLE exposure_draws (
  id BIGINT PRIMARY KEY,
  user_seed INT NOT NULL,
  experiment TEXT NOT NULL,
  variant TEXT NOT NULL
);
