-- As 40f579d.sql. The view had no guards, and has gained a check, as its key can fail.
CREATE TABLE t (id INT PRIMARY KEY, k INT, s TEXT);
CREATE TABLE u (id INT PRIMARY KEY, k INT, s TEXT);
CREATE MATERIALIZED VIEW keyed AS SELECT id, (SELECT count(*) FROM u JOIN t y ON y.id = u.s::int WHERE u.id <= t.k) AS v FROM t;
