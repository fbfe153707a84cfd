CREATE MATERIALIZED VIEW campaign_returns AS
SELECT c.id AS campaign_id, c.title, c.medium, COUNT(*) AS orders, SUM(a.euros) AS euros
FROM attributed_orders a
JOIN campaigns c ON c.id = a.campaign_id
GROUP BY 1, 2, 3;
