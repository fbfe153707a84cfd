-- Outer values that differ only in their padding get an answer each.
--: apply
CREATE TABLE items (id INT PRIMARY KEY, short CHAR(2), long CHAR(5));
CREATE TABLE units (name TEXT PRIMARY KEY);
CREATE MATERIALIZED VIEW labels AS
SELECT id, (SELECT MIN(length(concat(code, name))) FROM units) AS width FROM (SELECT id, COALESCE(short, long) AS code FROM items) coded;
--: write
INSERT INTO items VALUES (1, 'a', NULL), (2, NULL, 'a'); INSERT INTO units VALUES ('mg')
