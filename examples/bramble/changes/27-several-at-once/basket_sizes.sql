CREATE MATERIALIZED VIEW basket_sizes AS
SELECT lines, COUNT(*) AS baskets, SUM(net) AS net, MAX(net) AS biggest, MIN(net) AS smallest
FROM order_totals
GROUP BY lines;
