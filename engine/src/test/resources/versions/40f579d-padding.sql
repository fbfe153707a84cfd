-- As 40f579d.sql. The values of the first view's CHAR differ in length. The second is right, but its formula can now fail.
CREATE TABLE item (id INT PRIMARY KEY, short CHAR(2), long CHAR(5), name TEXT);
CREATE MATERIALIZED VIEW mixed AS SELECT id, (SELECT count(*) FROM item WHERE code LIKE name) FROM (SELECT id, COALESCE(short, long) AS code FROM item) i;
CREATE MATERIALIZED VIEW joined_texts AS SELECT id, (SELECT min(length(i.name || name)) FROM item) FROM item i;
