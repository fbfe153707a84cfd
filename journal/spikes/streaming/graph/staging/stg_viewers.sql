CREATE MATERIALIZED VIEW stg_viewers AS
SELECT id AS viewer_id, lower(tier) AS tier, coalesce(market, 'other') AS market, CAST(date_trunc('month', joined_on) AS DATE) AS joined_month FROM viewers;
