CREATE MATERIALIZED VIEW traffic_by_source AS
SELECT source, SUM(hits) AS hits, MAX(longest) AS longest FROM traffic_daily GROUP BY source;
