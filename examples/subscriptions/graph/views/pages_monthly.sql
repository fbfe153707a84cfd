CREATE MATERIALIZED VIEW pages_monthly AS
SELECT url, date_trunc('month', viewed_at) AS month, count(*) AS visits, count(DISTINCT account_id) AS visitors
FROM visits
GROUP BY 1, 2;
