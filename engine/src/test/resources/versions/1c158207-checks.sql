-- As 1c158207.sql. The rows of these views are planned as they were, but the first has gained a check.
CREATE TABLE t (id INT PRIMARY KEY, k INT, s TEXT);
CREATE TABLE u (id INT PRIMARY KEY, k INT, s TEXT);
CREATE MATERIALIZED VIEW lacks AS SELECT id FROM t WHERE s::int > 7 AND id <= (SELECT sum(s::int) FROM t);
CREATE MATERIALIZED VIEW reader AS SELECT count(*) FROM lacks;
CREATE MATERIALIZED VIEW same AS SELECT id, (SELECT sum(u.s::int) FROM u WHERE u.k = t.id) AS v FROM t;
CREATE MATERIALIZED VIEW plain AS SELECT k, sum(s::int), count(*) FILTER (WHERE s ~ '1') FROM t GROUP BY k;
