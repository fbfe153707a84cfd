-- PostgreSQL gives one row, as the MAX belongs to the outer query. The form is refused, also inside a further subquery.
--: apply
CREATE TABLE t (id INT PRIMARY KEY, x INT);
--: write
INSERT INTO t VALUES (1, 10), (2, 20)
--: apply fails
CREATE MATERIALIZED VIEW v AS SELECT (SELECT max((SELECT o.x))) AS m FROM t o;
