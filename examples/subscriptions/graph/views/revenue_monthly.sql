CREATE MATERIALIZED VIEW revenue_monthly AS
SELECT
  coalesce(a.country, 'unknown') AS country,
  a.plan,
  to_char(s.charged_at, 'YYYY-MM') AS month,
  sum(s.net) AS revenue,
  sum(s.net) FILTER (WHERE s.paid_so_far > 500) AS loyal_revenue
FROM statements s
JOIN accounts a ON a.id = s.account_id
GROUP BY 1, 2, 3;
