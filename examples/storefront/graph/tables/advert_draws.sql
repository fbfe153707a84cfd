CREATE TABLE advert_draws (
  id BIGINT PRIMARY KEY,
  visitor_seed INT NOT NULL,
  campaign_id BIGINT NOT NULL,
  cost NUMERIC(6, 2) NOT NULL
);
