-- A mean that is too small for a double is 0, where a quotient would fail.
--: apply
CREATE TABLE readings (id INT PRIMARY KEY, f DOUBLE PRECISION);
CREATE MATERIALIZED VIEW mean AS SELECT AVG(f) FROM readings;
--: write
INSERT INTO readings VALUES (1, 5e-324), (2, 0), (3, 0)
