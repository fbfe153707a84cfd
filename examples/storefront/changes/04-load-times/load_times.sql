CREATE MATERIALIZED VIEW load_times AS
SELECT CAST(happened_at AS DATE) AS event_day, platform,
  percentile_disc(0.5) WITHIN GROUP (ORDER BY load_ms) AS median_ms, percentile_disc(0.95) WITHIN GROUP (ORDER BY load_ms) AS slow_ms
FROM events
GROUP BY 1, 2;
