-- The receiver's country must not be taken for the buyer's, by which the finer groups are keyed.
--: apply
CREATE TABLE parties (id INT PRIMARY KEY, country TEXT);
CREATE TABLE orders (id INT PRIMARY KEY, buyer INT, receiver INT, amount NUMERIC(9,2));
CREATE MATERIALIZED VIEW flows AS
SELECT o.receiver, b.country, SUM(o.amount) AS amount FROM orders o JOIN parties b ON b.id = o.buyer GROUP BY 1, 2;
CREATE MATERIALIZED VIEW report AS SELECT country, SUM(amount) AS amount FROM flows GROUP BY country;
--: write
INSERT INTO parties VALUES (1, 'DE'), (2, 'US'); INSERT INTO orders VALUES (1, 1, 2, 100), (2, 2, 1, 7)
--: apply
CREATE MATERIALIZED VIEW flows AS
SELECT o.receiver, b.country, SUM(o.amount) AS amount FROM orders o JOIN parties b ON b.id = o.buyer GROUP BY 1, 2;
CREATE MATERIALIZED VIEW report AS
SELECT f.country, SUM(CASE WHEN r.country = 'US' THEN f.amount END) AS sent_to_us
FROM flows f LEFT JOIN parties r ON r.id = f.receiver GROUP BY f.country;
