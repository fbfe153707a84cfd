CREATE MATERIALIZED VIEW order_values AS
SELECT o.order_id, o.visitor_id, o.placed_at, o.product_id, round(o.amount * r.euros, 2) AS euros
FROM orders o
JOIN rate_periods r ON r.currency_no = o.currency_no AND CAST(o.placed_at AS DATE) >= r.quoted_on AND CAST(o.placed_at AS DATE) < r.replaced_on
WHERE o.state NOT IN ('cancelled', 'returned');
