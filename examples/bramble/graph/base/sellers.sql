CREATE TABLE sellers (
  id           BIGINT PRIMARY KEY,
  shop_name    TEXT NOT NULL,
  country      TEXT NOT NULL,
  tier         TEXT NOT NULL,
  is_suspended BOOLEAN NOT NULL,
  joined_on    DATE NOT NULL
);
