-- The earlier version's comment speaks of an earlier change, and must not make units show the new qty.
--: apply
CREATE TABLE lines (id INT PRIMARY KEY, qty INT);
--: write
INSERT INTO lines VALUES (1, 5)
--: postgres
ALTER TABLE lines RENAME qty TO units
--: apply
CREATE TABLE lines (id INT PRIMARY KEY, units /* renamed from qty */ INT);
--: postgres
ALTER TABLE lines DROP units; ALTER TABLE lines ADD qty INT DEFAULT 77
--: apply --allow-data-loss
CREATE TABLE lines (id INT PRIMARY KEY, qty INT DEFAULT 77);
--: postgres
ALTER TABLE lines DROP qty; ALTER TABLE lines ADD units INT
--: revert --allow-data-loss
