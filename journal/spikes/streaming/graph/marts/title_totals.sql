CREATE MATERIALIZED VIEW title_totals AS
SELECT t.title_id, t.title_name, d.plays, d.completions, r.mean_stars
FROM stg_titles t
LEFT JOIN (SELECT title_id, sum(plays) AS plays, sum(completions) AS completions FROM title_daily GROUP BY title_id) d ON d.title_id = t.title_id
LEFT JOIN (SELECT title_id, round(avg(stars), 2) AS mean_stars FROM stg_ratings GROUP BY title_id) r ON r.title_id = t.title_id;
