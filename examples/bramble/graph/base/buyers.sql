CREATE TABLE buyers (
  id           BIGINT PRIMARY KEY,
  country      TEXT,
  membership   TEXT NOT NULL,
  referrer_id  BIGINT,
  signed_up_on DATE NOT NULL
);
