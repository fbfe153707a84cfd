-- As 40f579d.sql. The view has the form of TPC-DS q41. All values of its CHAR have one length, so its rows are right.
CREATE TABLE item (id INT PRIMARY KEY, maker CHAR(50), size INT);
CREATE MATERIALIZED VIEW alike AS SELECT id FROM item i WHERE (SELECT count(*) FROM item WHERE (maker = i.maker AND size = 1) OR (maker = i.maker AND size > 5)) > 0;
