CREATE TABLE page_views (
  id BIGINT PRIMARY KEY, message_id TEXT NOT NULL, account_id BIGINT, url TEXT NOT NULL, referrer TEXT, device TEXT NOT NULL,
  seconds INTEGER, viewed_at TIMESTAMP NOT NULL
);
