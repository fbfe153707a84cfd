-- The microseconds here are more than a double holds exactly.
--: apply
CREATE TABLE spans (id INT PRIMARY KEY, i INTERVAL);
CREATE MATERIALIZED VIEW total AS SELECT SUM(i) FROM spans;
--: write
INSERT INTO spans VALUES (1, '2000000000 hours 0.000001 seconds'), (2, '-13 months 3 days 59 minutes 0.000002 seconds')
