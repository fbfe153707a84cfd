CREATE MATERIALIZED VIEW landings AS
SELECT landing, COUNT(*) AS visits, SUM(checkouts) AS checkouts FROM visits GROUP BY landing;
