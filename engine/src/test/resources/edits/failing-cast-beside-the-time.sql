-- A cast that fails is not taken for NULL because the time stands beside it.
--: apply
CREATE TABLE imports (id INT PRIMARY KEY, closed TEXT);
CREATE MATERIALIZED VIEW closings AS SELECT id, COALESCE(closed::DATE, current_date) AS closed_on FROM imports;
--: write
INSERT INTO imports VALUES (1, '2020-31-31')
