CREATE MATERIALIZED VIEW title_daily AS
SELECT title_id, play_date, count(*) AS plays, count(DISTINCT viewer_id) AS viewers, sum(watched_s) AS watched_s, count(*) FILTER (WHERE completed) AS completions
FROM fct_playbacks
GROUP BY title_id, play_date;
