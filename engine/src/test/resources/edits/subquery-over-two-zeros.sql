-- 0 equals -0, but each kind of subquery can tell them apart.
--: apply
CREATE TABLE readings (id INT PRIMARY KEY, f DOUBLE PRECISION);
CREATE TABLE signs (shown TEXT PRIMARY KEY);
CREATE MATERIALIZED VIEW counted AS SELECT id, (SELECT COUNT(*) FROM signs WHERE shown <= f::TEXT) FROM readings;
CREATE MATERIALIZED VIEW combined AS
SELECT id FROM readings WHERE EXISTS (SELECT shown FROM signs INTERSECT SELECT f::TEXT);
CREATE MATERIALIZED VIEW ranked AS
SELECT id, shown FROM readings, LATERAL (SELECT shown FROM signs ORDER BY shown = f::TEXT DESC, shown LIMIT 1) s;
CREATE MATERIALIZED VIEW joined AS
SELECT id, s.* FROM readings, LATERAL (SELECT a.shown, b.shown AS other FROM signs a LEFT JOIN signs b ON b.shown = f::TEXT) s;
--: write
INSERT INTO readings VALUES (1, 0), (2, '-0'), (3, NULL); INSERT INTO signs VALUES ('-0'), ('1')
--: write
INSERT INTO signs VALUES ('0'); DELETE FROM readings WHERE id = 1
