-- A patch must rewrite a value whose padding alone changes, or the retraction of its row misses it.
--: apply
CREATE TABLE parcels (id INT PRIMARY KEY, code TEXT);
CREATE MATERIALIZED VIEW numbered AS
SELECT id, row_number() OVER (PARTITION BY code::CHAR(3) ORDER BY id) AS place FROM parcels WHERE code ~ '^[A-Z]{2}[0-9]*$';
--: write
INSERT INTO parcels VALUES (1, 'AB'), (2, 'AB1'), (3, 'AB12'), (4, 'AB')
--: apply
CREATE MATERIALIZED VIEW numbered AS
SELECT id, row_number() OVER (PARTITION BY code::CHAR(5) ORDER BY id) AS place FROM parcels WHERE code ~ '^[A-Z]{2}[0-9]*$';
--: write
DELETE FROM parcels WHERE id = 1
