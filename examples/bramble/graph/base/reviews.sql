CREATE TABLE reviews (
  id            BIGINT PRIMARY KEY,
  listing_id    BIGINT NOT NULL,
  buyer_id      BIGINT,
  stars         SMALLINT,
  helpful_votes INT NOT NULL,
  written_at    TIMESTAMP NOT NULL
);
