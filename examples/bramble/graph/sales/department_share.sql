CREATE MATERIALIZED VIEW department_share AS
SELECT c.department, s.month, SUM(s.net) AS net,
       ROUND(100 * SUM(s.net) / NULLIF(SUM(SUM(s.net)) OVER (PARTITION BY s.month), 0), 2) AS share_pct
FROM category_sales s
LEFT JOIN categories c ON c.id = s.category_id
GROUP BY c.department, s.month;
