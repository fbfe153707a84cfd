CREATE MATERIALIZED VIEW top_landing_pages AS
SELECT * FROM (
  SELECT channel, landing_page, count(*) AS sessions, rank() OVER (PARTITION BY channel ORDER BY count(*) DESC, landing_page) AS place
  FROM fct_sessions WHERE landing_page IS NOT NULL GROUP BY channel, landing_page) ranked
WHERE place <= 20;
