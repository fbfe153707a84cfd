-- The FILTER tests the manager's department, not the employee's, by which the finer groups are keyed.
--: apply
CREATE TABLE staff (id INT PRIMARY KEY, manager INT, dept TEXT);
CREATE MATERIALIZED VIEW teams AS SELECT manager, dept, COUNT(*) AS heads FROM staff GROUP BY manager, dept;
--: write
INSERT INTO staff VALUES (1, NULL, 'sales'), (2, 1, 'ops'), (3, 1, 'ops')
--: apply
CREATE MATERIALIZED VIEW teams AS SELECT manager, dept, COUNT(*) AS heads FROM staff GROUP BY manager, dept;
CREATE MATERIALIZED VIEW under_sales AS
SELECT SUM(teams.heads) FILTER (WHERE boss.dept = 'sales') AS heads
FROM teams LEFT JOIN staff boss ON boss.id = teams.manager;
