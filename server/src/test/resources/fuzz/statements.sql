SELECT id, name || 'x' AS n, qty * 2 - 1 % 3 / 4 FROM item WHERE id IN (1, 2) AND name LIKE 'o_%' ESCAPE '!' OR NOT qty BETWEEN 1 AND 2
SELECT i.name, count(*) FILTER (WHERE a > 0) AS c, sum(DISTINCT qty), min(note), avg(qty) FROM item i LEFT JOIN pair p ON p.a = i.id GROUP BY 1 HAVING max(a) > 0
WITH t (x) AS (SELECT id FROM item UNION ALL SELECT a FROM pair) SELECT x FROM t EXCEPT SELECT 3 INTERSECT VALUES (3)
SELECT id, rank() OVER (PARTITION BY name ORDER BY qty DESC NULLS LAST) FROM item ORDER BY 1 LIMIT 5 OFFSET 1
SELECT DISTINCT ON (name) name, id FROM item FULL JOIN every USING (id) CROSS JOIN pair ORDER BY name, id FETCH FIRST 2 ROWS ONLY
SELECT id, (SELECT max(a) FROM pair WHERE a < id) FROM item WHERE EXISTS (SELECT 1 FROM every e WHERE e.id = item.id) AND qty NOT IN (SELECT a FROM pair) AND id > ALL (SELECT 0)
SELECT CASE WHEN yes THEN coalesce(small, 1) ELSE nullif(big, 2) END AS a, greatest(exact, price, 1), body IS DISTINCT FROM code AS b, (id, big) < (1, 2) AS c FROM every
SELECT round(exact, 2), trunc(price, -1), power(exact, 2.5), exp(price), ln(exact), log(2, exact), sqrt(exact), mod(big, 2), ceil(approx), 2 ^ 10, 1e100 / 3 AS d FROM every
SELECT repeat(body, 3), lpad(code, 9, 'ab'), rpad(code, 2), replace(body, 'o', 'oo'), substring(body FROM 2 FOR 2), split_part(body, 'o', -1), left(body, -1), concat_ws(',', id, yes) FROM every
SELECT trim(BOTH 'b' FROM body), position('o' IN body), upper(E'\u00e9\n'), body ~* '^(b|c)+o{1,3}[a-z]*$' AS m, regexp_replace(body, '(o)', '\1\1', 'g'), length($q$x$q$) FROM every
SELECT date_trunc('week', seen), extract(epoch FROM wait), due + 30 AS a, seen - due AS b, wait * 2.5 AS c, seen + INTERVAL '1 month 2 days 03:04:05' AS d, to_char(seen, 'YYYY-MM-DD HH24:MI "q"') FROM every
SELECT '1.5e3'::numeric(10,2) AS a, CAST(approx AS INT) AS b, DATE '2024-02-29' AS c, TIMESTAMP '1999-12-31 23:59:59.999999 BC' AS d, 'P1Y2M'::interval AS e, price::text::double precision AS f FROM every
SELECT string_agg(name, ',' ORDER BY id), bool_or(qty > 0), stddev(qty) FROM item /* a /* nested */ comment */ -- and a line
SELECT c.relname FROM pg_catalog.pg_class c JOIN pg_attribute a ON a.attrelid = c.oid WHERE c.oid = 'item'::regclass
SELECT current_user, version(), current_setting('TimeZone')
CREATE TABLE t (a BIGINT NOT NULL, "b c" VARCHAR(5) DEFAULT 'x', d NUMERIC(8,2) DEFAULT 1 + 2, PRIMARY KEY (a, "b c")); CREATE MATERIALIZED VIEW w (x) AS SELECT a FROM t WITH DATA
INSERT INTO item AS i (id, name) VALUES (1, 'a'), (3, DEFAULT) ON CONFLICT (id) DO UPDATE SET qty = i.qty + EXCLUDED.qty WHERE i.qty > 0 RETURNING *
INSERT INTO every VALUES (2, false, -1, 9223372036854775807, 1e-5, 1.005, 'NaN', 'it''s', NULL, '0001-01-01', '2024-01-01T00:00', '-1 mon')
INSERT INTO pair SELECT id, name, 'k' FROM item ON CONFLICT DO NOTHING
UPDATE item SET qty = qty + p.a, name = DEFAULT FROM pair p WHERE p.a = id RETURNING id
DELETE FROM pair WHERE (b, a) IN (('b', 1)); DELETE FROM item USING pair WHERE id = a
COPY item (id, name, qty) FROM STDIN WITH (FORMAT text, DELIMITER E'\t', NULL '\N'); COPY (TABLE item) TO STDOUT CSV HEADER QUOTE '"'
BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY; SET LOCAL TIME ZONE 'UTC'; SHOW DateStyle; RESET ALL; ROLLBACK; DISCARD ALL; DEALLOCATE ALL; FLUSH; SHOW TABLES
CREATE USER ana WITH ENCRYPTED PASSWORD 'x' IN ROLE write; DROP USER IF EXISTS ana; CALL shunt.status('{}')
