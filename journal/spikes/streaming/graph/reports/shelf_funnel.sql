CREATE MATERIALIZED VIEW shelf_funnel AS
SELECT i.shown_date, i.shelf_name, count(*) AS shown, count(*) FILTER (WHERE i.clicked) AS clicked, count(p.viewer_id) AS played
FROM stg_impressions i
LEFT JOIN (SELECT DISTINCT viewer_id, title_id FROM fct_playbacks) p ON p.viewer_id = i.viewer_id AND p.title_id = i.title_id
GROUP BY 1, 2;
