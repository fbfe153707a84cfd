-- The view must fail, as in PostgreSQL, and not show NULL.
--: apply
CREATE TABLE spans (id INT PRIMARY KEY, i INTERVAL);
CREATE MATERIALIZED VIEW total AS SELECT SUM(i) FROM spans;
--: write
INSERT INTO spans VALUES (1, '2000000000 days'), (2, '2000000000 days')
