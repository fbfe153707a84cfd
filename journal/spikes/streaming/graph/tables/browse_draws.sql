CREATE TABLE browse_draws (
  id BIGINT PRIMARY KEY,
  viewer_seed INT NOT NULL,
  title_id BIGINT NOT NULL,
  shelf TEXT NOT NULL,
  slot INT NOT NULL,
  clicked BOOLEAN NOT NULL
);
