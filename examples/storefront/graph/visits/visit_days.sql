CREATE MATERIALIZED VIEW visit_days AS
SELECT CAST(began_at AS DATE) AS visit_day, platform, COUNT(*) AS visits, COUNT(DISTINCT visitor_id) AS visitors,
  COUNT(*) FILTER (WHERE events = 1) AS bounces, COUNT(*) FILTER (WHERE baskets > 0) AS with_basket, COUNT(*) FILTER (WHERE checkouts > 0) AS with_checkout
FROM visits
GROUP BY 1, 2;
