-- The view must fail, as in PostgreSQL, and not show NULL.
--: apply
CREATE TABLE readings (id INT PRIMARY KEY, f DOUBLE PRECISION);
CREATE MATERIALIZED VIEW total AS SELECT SUM(f) FROM readings;
--: write
INSERT INTO readings VALUES (1, 1e308), (2, 1e308)
