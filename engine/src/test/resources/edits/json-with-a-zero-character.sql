-- JSON may hold an escape that no text can.
--: apply
CREATE TABLE events (id INT PRIMARY KEY, payload JSON);
CREATE MATERIALIZED VIEW kinds AS SELECT payload ->> 'kind' AS kind, count(*) AS n FROM events GROUP BY 1;
--: write
INSERT INTO events VALUES (1, '{"kind": "a"}'), (2, '{"kind": "a\u0000"}')
--: write
DELETE FROM events WHERE id = 2
