-- A key is stored without the sign of a zero, so the group must keep the value as it was written.
--: apply
CREATE TABLE readings (id INT PRIMARY KEY, f DOUBLE PRECISION);
CREATE MATERIALIZED VIEW counts AS SELECT f::TEXT AS shown, c FROM (SELECT f, COUNT(*) AS c FROM readings GROUP BY f) g;
--: write
INSERT INTO readings VALUES (1, '-0')
