-- A patch must rewrite a value whose padding alone changes, or the retraction of its row misses it.
--: apply
CREATE TABLE parcels (id INT PRIMARY KEY, code TEXT);
CREATE TABLE zones (id INT PRIMARY KEY, code CHAR(5));
CREATE MATERIALIZED VIEW zoned AS
SELECT p.id, z.id AS zone FROM parcels p JOIN zones z ON p.code::CHAR(3) = z.code WHERE p.code ~ '^[A-Z]{2}[0-9]*$';
--: write
INSERT INTO parcels VALUES (1, 'AB'), (2, 'AB1'), (3, 'AB12'); INSERT INTO zones VALUES (1, 'AB'), (2, 'AB1'), (3, 'AB12')
--: apply
CREATE MATERIALIZED VIEW zoned AS
SELECT p.id, z.id AS zone FROM parcels p JOIN zones z ON p.code::CHAR(5) = z.code WHERE p.code ~ '^[A-Z]{2}[0-9]*$';
--: write
DELETE FROM parcels WHERE id = 1
