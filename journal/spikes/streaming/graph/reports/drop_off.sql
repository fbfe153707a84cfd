CREATE MATERIALIZED VIEW drop_off AS
SELECT t.genre, b.position_ms / 60000 AS minute, count(DISTINCT b.playback_id) AS playbacks
FROM int_beacons b JOIN stg_titles t ON t.title_id = b.title_id
GROUP BY 1, 2;
