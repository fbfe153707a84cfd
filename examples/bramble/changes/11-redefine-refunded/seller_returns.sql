CREATE MATERIALIZED VIEW seller_returns AS
SELECT seller_id, COUNT(*) AS lines, COUNT(reason) AS returned, SUM(refunded) AS refunded
FROM line_returns
GROUP BY seller_id;
