CREATE MATERIALIZED VIEW cohort_retention AS
SELECT CAST(date_trunc('week', v.first_play_date) AS DATE) AS cohort_week, (p.play_date - v.first_play_date) / 7 AS weeks_since, count(DISTINCT p.viewer_id) AS viewers
FROM fct_playbacks p JOIN dim_viewers v ON v.viewer_id = p.viewer_id
GROUP BY 1, 2;
