CREATE TABLE visits (
  id         BIGINT PRIMARY KEY,
  listing_id BIGINT NOT NULL,
  buyer_id   BIGINT,
  source     TEXT,
  device     TEXT NOT NULL,
  seconds    INT NOT NULL,
  visited_at TIMESTAMP NOT NULL
);
