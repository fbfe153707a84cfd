CREATE MATERIALIZED VIEW pop_quality AS
SELECT pop, CAST(sent_at AS DATE) AS day, platform, count(*) AS beacons, sum(stalled_ms) AS stalled_ms, round(avg(kbps)) AS mean_kbps, count(*) FILTER (WHERE action = 'error') AS errors
FROM stg_beacons
GROUP BY 1, 2, 3;
