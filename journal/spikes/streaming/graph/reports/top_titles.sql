CREATE MATERIALIZED VIEW top_titles AS
SELECT * FROM (SELECT play_date, title_id, viewers, row_number() OVER (PARTITION BY play_date ORDER BY viewers DESC, title_id) AS place FROM title_daily) ranked
WHERE place <= 10;
