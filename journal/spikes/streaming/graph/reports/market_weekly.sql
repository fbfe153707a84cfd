CREATE MATERIALIZED VIEW market_weekly AS
SELECT CAST(date_trunc('week', play_date) AS DATE) AS week, market, tier, count(DISTINCT viewer_id) AS viewers, sum(watched_s) AS watched_s,
  round(100.0 * count(*) FILTER (WHERE is_original) / count(*), 1) AS originals_pct
FROM fct_playbacks
GROUP BY 1, 2, 3;
