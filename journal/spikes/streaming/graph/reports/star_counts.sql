CREATE MATERIALIZED VIEW star_counts AS
SELECT stars, count(*) AS ratings FROM rating_draws GROUP BY stars;
