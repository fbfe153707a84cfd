CREATE MATERIALIZED VIEW release_health AS
SELECT platform, app_version, CAST(sent_at AS DATE) AS day, count(DISTINCT viewer_id) AS viewers, sum(stalled_ms) AS stalled_ms, sum(played_ms) AS played_ms
FROM stg_beacons
GROUP BY 1, 2, 3;
