-- An exchange by way of a third name. The revert of its last step must ignore the comment of the step before.
--: apply
CREATE TABLE pairs (id INT PRIMARY KEY, x INT, y INT);
--: write
INSERT INTO pairs VALUES (1, 2, 30)
--: postgres
ALTER TABLE pairs RENAME x TO z
--: apply
CREATE TABLE pairs (id INT PRIMARY KEY, z /* renamed from x */ INT, y INT);
--: postgres
ALTER TABLE pairs RENAME y TO x
--: apply
CREATE TABLE pairs (id INT PRIMARY KEY, z INT, x /* renamed from y */ INT);
--: postgres
ALTER TABLE pairs RENAME z TO y
--: apply
CREATE TABLE pairs (id INT PRIMARY KEY, y /* renamed from z */ INT, x INT);
--: postgres
ALTER TABLE pairs RENAME y TO z
--: revert
