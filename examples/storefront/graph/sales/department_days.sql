CREATE MATERIALIZED VIEW department_days AS
SELECT department, order_day, euros, SUM(euros) OVER (PARTITION BY department ORDER BY order_day ROWS 6 PRECEDING) AS euros_in_seven_days
FROM (
  SELECT p.department, CAST(o.placed_at AS DATE) AS order_day, SUM(o.euros) AS euros
  FROM order_values o
  JOIN products p ON p.id = o.product_id
  GROUP BY 1, 2
) days;
