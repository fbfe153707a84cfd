-- A condition that fails does not drop its row because the time stands beside it.
--: apply
CREATE TABLE imports (id INT PRIMARY KEY, due TEXT, units TEXT);
CREATE MATERIALIZED VIEW overdue AS SELECT id FROM imports WHERE due::DATE < current_date AND units::INT > 0;
--: write
INSERT INTO imports VALUES (1, '2020-01-01', '1,200')
