-- As 40f579d.sql, but planned by 1c158207, a build at feature level 2 whose guards hid some failures and missed others.
CREATE TABLE t (id INT PRIMARY KEY, k INT, s TEXT);
CREATE TABLE u (id INT PRIMARY KEY, k INT, s TEXT);
CREATE MATERIALIZED VIEW hides AS SELECT id, s::int > 1 AND (SELECT count(u.s::int) FROM u WHERE u.k < t.id) > 0 AS v FROM t;
CREATE MATERIALIZED VIEW invents AS SELECT id, (SELECT count(*) FROM u JOIN t y ON y.id = u.s::int WHERE u.id <= t.k) AS v FROM t;
