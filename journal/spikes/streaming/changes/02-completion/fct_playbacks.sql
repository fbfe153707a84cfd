CREATE MATERIALIZED VIEW fct_playbacks AS
SELECT p.*, CAST(p.started_at AS DATE) AS play_date, t.genre, t.is_original, v.tier, v.market, p.watched_s >= 0.6 * t.runtime_s AS completed
FROM int_playbacks p JOIN stg_titles t ON t.title_id = p.title_id LEFT JOIN stg_viewers v ON v.viewer_id = p.viewer_id;
