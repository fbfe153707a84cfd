CREATE MATERIALIZED VIEW dim_viewers AS
SELECT v.*, p.first_play_date, p.plays, p.genres, s.sittings
FROM stg_viewers v
LEFT JOIN (SELECT viewer_id, min(play_date) AS first_play_date, count(*) AS plays, count(DISTINCT genre) AS genres FROM fct_playbacks GROUP BY viewer_id) p ON p.viewer_id = v.viewer_id
LEFT JOIN (SELECT viewer_id, count(*) AS sittings FROM int_sittings GROUP BY viewer_id) s ON s.viewer_id = v.viewer_id;
