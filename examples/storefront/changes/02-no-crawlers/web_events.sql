CREATE MATERIALIZED VIEW web_events AS
SELECT hit_no, visitor_id, happened_at, kind, product_id, url, referrer, agent, load_ms
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY message_id ORDER BY hit_no) AS arrival FROM web_hits) numbered
WHERE arrival = 1 AND visitor_id > 0;
