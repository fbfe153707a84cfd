CREATE MATERIALIZED VIEW stg_ratings AS
SELECT DISTINCT ON (viewer_id, title_id) viewer_id, title_id, stars FROM rating_draws ORDER BY viewer_id, title_id, id DESC;
