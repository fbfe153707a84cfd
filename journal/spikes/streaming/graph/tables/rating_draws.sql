CREATE TABLE rating_draws (
  id BIGINT PRIMARY KEY,
  viewer_id BIGINT NOT NULL,
  title_id BIGINT NOT NULL,
  stars INT NOT NULL
);
