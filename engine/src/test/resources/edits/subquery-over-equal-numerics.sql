-- 1.5 equals 1.500, but a subquery can tell them apart.
--: apply
CREATE TABLE doses (id INT PRIMARY KEY, amount NUMERIC);
CREATE TABLE units (name TEXT PRIMARY KEY);
CREATE MATERIALIZED VIEW labels AS SELECT id, (SELECT MIN(amount || name) FROM units) AS label FROM doses;
--: write
INSERT INTO doses VALUES (1, 1.5), (2, 1.500); INSERT INTO units VALUES ('mg')
