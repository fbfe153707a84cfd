-- 40f579d-unchecked.version is this graph as that release planned it: Codec.encodeCompressed of its first GraphVersion.
CREATE TABLE orders (id INT PRIMARY KEY, shop INT, code TEXT, due DATE, grace INT, body JSON);
CREATE TABLE shops (id INT PRIMARY KEY, name TEXT);
CREATE TABLE zones (id INT PRIMARY KEY, name TEXT);
CREATE TABLE items (id INT PRIMARY KEY, pos INT, amount INT, due DATE);
CREATE TABLE rates (id INT PRIMARY KEY, rate INT);

-- A bad code matches nothing, as the time stands beside it.
CREATE MATERIALIZED VIEW overdue AS
  SELECT o.id, z.name FROM orders o LEFT JOIN zones z ON z.id = o.code::int AND o.due + o.grace < current_date;
CREATE MATERIALIZED VIEW overdue_names AS SELECT name FROM overdue;

-- A bad escape is NULL, in the view and in its reader.
CREATE MATERIALIZED VIEW kinds AS SELECT o.id, o.body ->> 'kind' AS kind FROM orders o JOIN shops s ON s.id = o.shop;
CREATE MATERIALIZED VIEW by_kind AS SELECT kind, count(*) FROM kinds GROUP BY 1;

-- The same failures under another check, and a reader that adds the time.
CREATE MATERIALIZED VIEW rated AS SELECT i.due, r.rate FROM items i JOIN rates r ON r.id = i.amount * 3 + i.pos;
CREATE MATERIALIZED VIEW rated_late AS SELECT rate FROM rated WHERE due < current_date;
