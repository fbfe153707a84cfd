CREATE MATERIALIZED VIEW library_adoption AS
SELECT event_date, library_version, browser, count(*) AS events, count(DISTINCT user_id) AS users
FROM fct_events
GROUP BY 1, 2, 3;
