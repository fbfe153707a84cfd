-- Two sales tie in every column of the ranking's input, but not in the values beneath those. A ranking that is built
-- again with one more column must number them as the old one did, or the index of winners no longer finds its rows.
--: apply
CREATE TABLE web (id INT PRIMARY KEY, cents INT, sold TIMESTAMP);
CREATE TABLE shop (id INT PRIMARY KEY, cents INT, sold TIMESTAMP);
CREATE TABLE medals (place INT PRIMARY KEY, medal TEXT);
CREATE MATERIALIZED VIEW sales AS
SELECT cents / 100 AS dollars, sold::DATE AS day FROM (SELECT * FROM web UNION ALL SELECT * FROM shop) s;
CREATE MATERIALIZED VIEW best AS SELECT dollars, ROW_NUMBER() OVER (ORDER BY dollars DESC, day) AS place FROM sales;
CREATE MATERIALIZED VIEW winners AS SELECT medal, dollars FROM best JOIN medals USING (place);
--: write
INSERT INTO medals VALUES (1, 'gold'), (2, 'silver');
INSERT INTO web VALUES (1, 110, '2024-01-01 09:00'); INSERT INTO shop VALUES (1, 150, '2024-01-01 10:00')
--: apply
CREATE MATERIALIZED VIEW sales AS
SELECT cents / 100 AS dollars, sold::DATE AS day FROM (SELECT * FROM web UNION ALL SELECT * FROM shop) s;
CREATE MATERIALIZED VIEW best AS SELECT day, dollars, ROW_NUMBER() OVER (ORDER BY dollars DESC, day) AS place FROM sales;
CREATE MATERIALIZED VIEW winners AS SELECT medal, dollars FROM best JOIN medals USING (place);
--: write
DELETE FROM web; DELETE FROM shop
