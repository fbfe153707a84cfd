-- As 40f579d.sql. These views now take more care of failures, or store less, and have the same rows.
CREATE TABLE t (id INT PRIMARY KEY, k INT, s TEXT);
CREATE TABLE u (id INT PRIMARY KEY, k INT, s TEXT);
CREATE MATERIALIZED VIEW on_demand AS SELECT id, (SELECT sum(s::int) FROM u WHERE t.k > 2) FROM t;
CREATE MATERIALIZED VIEW unequal AS SELECT id, (SELECT count(*) FROM u WHERE id < t.id AND s::int > 0) FROM t;
CREATE MATERIALIZED VIEW words AS SELECT id, (SELECT count(*) FROM string_to_table(t.s, ' ') w JOIN u ON u.s = w) FROM t;
CREATE MATERIALIZED VIEW after_a_comma AS SELECT t.id, n FROM u p, t, LATERAL (SELECT sum(s::int) AS n FROM u WHERE k = t.k) l WHERE p.id = t.k;
