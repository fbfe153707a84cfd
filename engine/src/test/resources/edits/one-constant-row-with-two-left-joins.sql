-- With only attachments to join, the first step's result equals its right side.
--: apply
CREATE TABLE sales (day DATE PRIMARY KEY, amount INT);
CREATE TABLE targets (day DATE PRIMARY KEY, amount INT);
--: write
INSERT INTO sales VALUES ('2024-01-01', 5)
--: apply
CREATE MATERIALIZED VIEW scorecard AS
WITH params AS (SELECT DATE '2024-01-01' AS day)
SELECT day, s.amount, t.amount AS target FROM params LEFT JOIN sales s USING (day) LEFT JOIN targets t USING (day);
