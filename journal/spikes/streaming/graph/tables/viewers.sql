CREATE TABLE viewers (
  id BIGINT PRIMARY KEY,
  tier TEXT NOT NULL,
  market TEXT,
  joined_on DATE NOT NULL
);
