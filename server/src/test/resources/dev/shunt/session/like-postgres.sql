-- Defaults and NOT NULL. Each line is one message, and a blank line starts again with empty tables.
INSERT INTO item VALUES (1, 'it''s', 2), (2, NULL, DEFAULT), (-3, '', -0)
insert into public."item" (NAME, id) /* a /* nested */ ; comment */ values ('a;b', 4), (E'\'\n', 5), ($x$;$$'$x$, 6)
INSERT INTO item VALUES (7)
INSERT INTO item (id, qty) VALUES (8, 1), (9, NULL)
INSERT INTO item (name) VALUES ('no key')
INSERT INTO item (id, id) VALUES (1, 1)
INSERT INTO item (id, nope) VALUES (1, 1)
INSERT INTO item (id) VALUES (1, 1)
INSERT INTO nothing VALUES (1)

-- Literals are converted as assignments.
INSERT INTO every VALUES (1, true, 1, 9223372036854775807, 1.500, 1.005, 1e3, 'x', 'abcd', '2020-02-29', '2020-02-29 01:02:03.5', '1 day')
INSERT INTO every VALUES (2, 'no', -32768, -9223372036854775808, -1e-3, -.5, -0.0, 12, 1.50, DATE '2020-01-01', DATE '2020-01-01', NULL)
INSERT INTO every (id, small, big, exact, approx, code) VALUES (3, 2.5, '  7 ', 99999999999999999999, -0, 'ab      ')
INSERT INTO every (id, body, price, due) VALUES (('4'::int4), ('1.0'::numeric), ('2.345'::double precision), ('2020-01-01 10:00'::timestamp))
INSERT INTO every (id, small, body) VALUES (5, '1' ::int, true)
INSERT INTO every (id, small) VALUES (9, 32768)
INSERT INTO every (id, small) VALUES (9, '2.5')
INSERT INTO every (id, price) VALUES (9, 10000)
INSERT INTO every (id, code) VALUES (9, 'abcde')
INSERT INTO every (id, yes) VALUES (9, 1)
INSERT INTO every (id, due) VALUES (9, '2021-02-29')
INSERT INTO every (id, due) VALUES (9, 20210101)

-- ON CONFLICT
INSERT INTO item VALUES (1, 'a', 1), (2, 'b', 2)
INSERT INTO item VALUES (1, 'c', 3), (3, 'd', 4) ON CONFLICT (id) DO UPDATE SET name = EXCLUDED.name, qty = EXCLUDED.qty
INSERT INTO item VALUES (1, 'e', 5), (4, 'f', 6) ON CONFLICT (id) DO UPDATE SET name = EXCLUDED.name
INSERT INTO item VALUES (1, 'g', 5), (2, 'h', 1) ON CONFLICT (id) DO UPDATE SET qty = item.qty + EXCLUDED.qty WHERE item.qty > 2 RETURNING *
INSERT INTO item VALUES (1, 'i', 0), (5, 'j', 0), (5, 'k', 0) ON CONFLICT DO NOTHING RETURNING name
INSERT INTO item VALUES (1, 'l', NULL) ON CONFLICT DO NOTHING
INSERT INTO item VALUES (6, 'm', 0), (6, 'n', 0) ON CONFLICT (id) DO UPDATE SET name = EXCLUDED.name, qty = EXCLUDED.qty
INSERT INTO item VALUES (1, 'o', 0), (1, 'p', 0) ON CONFLICT (id) DO UPDATE SET qty = 0
INSERT INTO item (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 2
INSERT INTO item (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 10

-- More keys than are looked up at once
INSERT INTO item (id) VALUES (0), (1), (2), (3), (4), (5), (6)
INSERT INTO item (id) SELECT 49 * a.id + 7 * b.id + c.id FROM item a, item b, item c ON CONFLICT DO NOTHING
INSERT INTO item (id) SELECT 2 * id FROM item ON CONFLICT (id) DO UPDATE SET qty = item.qty + 1
UPDATE item SET id = 684 + 342 - id WHERE id <= 342
UPDATE item SET id = id + 1000

-- UPDATE, also of keys
INSERT INTO item VALUES (1, 'a', 1), (2, 'b', 2), (3, 'c', 3)
INSERT INTO pair VALUES (1, 'x', 'p'), (1, 'x', 'q')
UPDATE item SET qty = qty * 10 WHERE id > 1 RETURNING id, qty + 1 AS more
UPDATE item SET qty = qty + 1 FROM pair WHERE pair.a = item.id
UPDATE item SET qty = NULL WHERE id = 3
UPDATE item SET qty = 1 / (id - 3)
UPDATE item SET id = 2 WHERE id = 1
UPDATE item SET id = 2 WHERE id <= 2
UPDATE item SET id = 9
UPDATE item SET id = id + 10 WHERE id < 3
UPDATE item SET name = 'none' WHERE id = 99
UPDATE pair SET b = 'r' WHERE b = 'p' AND a = 1
WITH old AS (SELECT max(id) AS id FROM item) UPDATE item SET name = 'last' WHERE id IN (SELECT id FROM old)

-- DELETE
INSERT INTO pair VALUES (1, 'x', 'p'), (1, 'x', 'q'), (2, 'y', 'p'), (2, 'y', 'q'), (3, 'z', 'p'), (4, 'z', 'p'), (5, 'z', 'p')
DELETE FROM pair WHERE b = 'p' AND a IN (1, 2)
DELETE FROM pair WHERE a = 1
DELETE FROM pair WHERE a = 2 AND b = 'q' AND note = 'other'
DELETE FROM pair WHERE a = 2 AND b = 'q' AND a = 3
DELETE FROM pair WHERE a = 2.5 AND b = 'q'
DELETE FROM pair WHERE a = 3.0 AND b = 'p'
DELETE FROM pair WHERE a = 2 AND b = NULL
DELETE FROM pair WHERE a IN (4, 9) AND b = 'p' RETURNING note
DELETE FROM pair WHERE a = 'x' AND b = 'p'

-- A transaction sees its own writes.
INSERT INTO item VALUES (1, 'a', 1), (2, 'b', 2), (3, 'c', 3)
BEGIN
INSERT INTO item VALUES (4, 'd', 4), (5, 'e', 5)
DELETE FROM item WHERE id IN (2, 5)
UPDATE item SET qty = qty + 10
UPDATE item SET qty = qty + 100 WHERE id = 4
INSERT INTO item (id) VALUES (2), (4) ON CONFLICT DO NOTHING
INSERT INTO item SELECT id + 10, name, qty FROM item
INSERT INTO pair SELECT qty, name, 'p' FROM item WHERE id < 10
SELECT * FROM item
SELECT name FROM item WHERE qty = 1
SELECT count(*) FROM item WHERE id = 5
SELECT * FROM pair JOIN item ON a = qty WHERE b = 'p'
COMMIT

-- Errors end transactions.
INSERT INTO item (id) VALUES (1); SELECT 1 / 0; INSERT INTO item (id) VALUES (2)
INSERT INTO item (id) VALUES (3); COMMIT; INSERT INTO item (id) VALUES (4); SELECT nope
INSERT INTO item (id) VALUES (5); BEGIN; INSERT INTO item (id) VALUES (6)
BEGIN
ROLLBACK
START TRANSACTION
INSERT INTO item (id) VALUES (7)
SELEKT
SELECT 1
END
BEGIN WORK; INSERT INTO item (id) VALUES (8); COMMIT WORK; BEGIN; INSERT INTO item (id) VALUES (9); ABORT
COMMIT

-- Modes and settings
BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY
SHOW transaction_isolation
DELETE FROM item
ROLLBACK
BEGIN; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT 1
SET TRANSACTION ISOLATION LEVEL READ COMMITTED
ROLLBACK
SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY
INSERT INTO item (id) VALUES (1)
BEGIN READ WRITE; INSERT INTO item (id) VALUES (2); COMMIT
SET application_name TO 'kept'
BEGIN; SET application_name = undone; SHOW application_name; ROLLBACK
BEGIN; SET LOCAL application_name = brief; SELECT current_setting('application_name') AS name; COMMIT
SHOW application_name
RESET default_transaction_read_only
SHOW default_transaction_read_only
SET nonsense = 1
SET server_version = 1

-- Savepoints undo writes and settings, nest, hide older ones of their name, and outlast errors.
SAVEPOINT a
BEGIN
INSERT INTO item VALUES (1, 'kept', 1)
SAVEPOINT a
INSERT INTO item VALUES (2, 'undone', 1)
UPDATE item SET qty = 5 WHERE id = 1
SET statement_timeout = 9
SELECT * FROM item
SAVEPOINT b
ROLLBACK TO a
SELECT * FROM item
SHOW statement_timeout
RELEASE b
SELECT 1
ROLLBACK TO SAVEPOINT a
INSERT INTO item VALUES (3, 'kept', 1)
SAVEPOINT a
INSERT INTO item VALUES (4, 'half', 1), (5, 'a statement', NULL)
RELEASE a
ROLLBACK TO a
RELEASE SAVEPOINT a
DELETE FROM item WHERE id = 1
COMMIT

-- A failed transaction with a savepoint still commits nothing.
BEGIN
INSERT INTO item VALUES (1, 'lost', 1)
SAVEPOINT a
SELECT 1 / 0
COMMIT
BEGIN
ROLLBACK TO a

-- Cursors.
INSERT INTO item VALUES (1, 'a', 1), (2, 'b', 1), (3, 'c', 1), (4, 'd', 1), (5, 'e', 1)
DECLARE c CURSOR FOR SELECT 1
BEGIN
INSERT INTO item VALUES (6, 'own', 1)
DECLARE c NO SCROLL CURSOR WITHOUT HOLD FOR SELECT id FROM item ORDER BY id
INSERT INTO item VALUES (7, 'later', 1)
FETCH c
SAVEPOINT a
DECLARE d CURSOR FOR TABLE pair
DELETE FROM item WHERE id = 6
FETCH FORWARD 2 FROM c
ROLLBACK TO a
FETCH d
ROLLBACK TO a
MOVE NEXT IN c
FETCH ALL c
FETCH 3 c
CLOSE c
CLOSE c
COMMIT
CLOSE ALL

-- Arrays mean the same beside a name that starts with pg_, a function of the connection, and a system table.
INSERT INTO item VALUES (1, 'Smith, J|Doe, A', 2)
SELECT qty AS pg_rating FROM item WHERE 1.5 = ANY ('{1.50,3}')
SELECT actor FROM item, unnest(string_to_array(name, '|')) actor WHERE current_user <> 'nobody'
SELECT count(*) AS pg_count FROM unnest(string_to_array(repeat('a,', 99) || 'a', ',')) x
SELECT (ARRAY[name, 'b'])[1] AS first, ('{"a": 1}'::jsonb)['a'] AS a, current_setting('DateStyle') FROM item
SELECT cardinality(string_to_array(name, '|')), nspname FROM item, pg_namespace WHERE nspname = 'public'
SELECT (string_to_array(name, '|'))[1] AS first, array_to_string(ARRAY[name, 'b'], ';') FROM item JOIN pg_class c ON c.oid = 'item'::regclass
SELECT actor, n FROM item, unnest(string_to_array(name, '|')) WITH ORDINALITY AS a (actor, n) WHERE 'item'::regclass IN (SELECT oid FROM pg_class)
SELECT unnest(string_to_array(name, '|')), pg_catalog.quote_ident('a') FROM item WHERE 1.5 = ANY ('{1.50,3}'::numeric[])
SELECT pg_proc FROM (SELECT id AS pg_proc, 'f' AS contype FROM item) i JOIN pg_class c ON pg_proc = 1 AND c.oid = 'item'::regclass
SELECT contype, pg_catalog.quote_ident('a') FROM (SELECT 'f'::text AS contype FROM item) i WHERE contype = 'f'
WITH pg_language AS (SELECT id FROM item) SELECT id FROM pg_language
SELECT array_agg(proname) AS names, pg_catalog.string_agg(proname, ',') FROM pg_proc WHERE proname = 'no_such'
SELECT id, labels FROM item JOIN (SELECT array_agg(enumlabel) AS labels FROM pg_enum) e ON true
SELECT enumtypid, array_agg(enumlabel) FROM pg_enum GROUP BY enumtypid
SELECT current_setting('no_such_setting') FROM item
SELECT current_setting('no_such_setting', true) AS none FROM item
SELECT pg_catalog.format('%s%% of %I''s is %L, %L, %L or %s', qty, 'A b', 'it''s', 'a\b', NULL::text, qty > 0) AS text FROM item
SELECT pg_catalog.format('%s and %s', qty) AS text FROM item

-- The catalogs' own arrays. A vector is subscripted from 0.
SELECT indkey, indkey[0] AS first, 3 = ANY (indkey) AS has, array_lower(indkey, 1), array_upper(indkey, 1), array_to_string(indkey, ';') FROM pg_index WHERE indrelid = 'pair'::regclass
SELECT k, n, s FROM pg_index i, unnest(i.indkey) WITH ORDINALITY AS u (k, n), generate_subscripts(i.indkey, 1) s WHERE indrelid = 'pair'::regclass
SELECT conkey, conkey[1] AS first, array_position(conkey, 1::smallint) FROM pg_constraint WHERE conrelid = 'pair'::regclass
SELECT ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = 'pair'::regclass AND attnum > 0 ORDER BY attnum DESC) AS names

-- An interval's field says what its number counts. A constant key does not replace the zone that a call holds.
SET TIME ZONE 'IST'
SET TIME ZONE 'pst'
SET TIME ZONE 'EST'
SET TIME ZONE 'CET'
SET TIME ZONE INTERVAL '-8' HOUR
SELECT '2026-01-01 00:00Z'::timestamptz::text AS local
SET TIME ZONE INTERVAL '-08:30' HOUR
SELECT '2026-01-01 00:00Z'::timestamptz::text AS local
SET TIME ZONE INTERVAL '90' HOUR TO MINUTE
SELECT '2026-01-01 00:00Z'::timestamptz::text AS local
SET TIME ZONE INTERVAL '1 day'
SET TIME ZONE 'America/New_York'
INSERT INTO item VALUES (1, '2024-01-10', 2)
SELECT 'America/New_York' AS zone, to_timestamp(max(name), 'YYYY-MM-DD')::text AS local FROM item GROUP BY 1

-- What drivers send as they connect and as they return to a pool.
SET client_encoding = '''utf-8'''
SET TIME ZONE INTERVAL '+05:30' HOUR TO MINUTE
SELECT '2026-01-01 00:00Z'::timestamptz::text AS local
SELECT pg_catalog.set_config('application_name', 'a=b', false)
SELECT current_setting('application_name') || '!' AS name
SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL

-- An array may have the name of one of the catalogs' vectors, even beside one.
SELECT my_indkey[1] AS first, my_indkey[1:1] AS part, 7 = ANY (my_indkey) AS has, array_lower(my_indkey, 1) AS low, my_indkey::int[] AS whole, indkey[0] AS key, (indkey::int2[])[0] AS cast_key FROM (SELECT ARRAY[7, 1.6] AS my_indkey) a, pg_index WHERE indrelid = 'pair'::regclass
SELECT typname[1] AS first FROM (SELECT ARRAY[7] AS typname) a WHERE pg_catalog.quote_ident('a') = 'a'

-- A setting must exist unless the call says otherwise. The schemas can be read in any place.
SELECT current_setting('no_such', true) AS a, current_setting(NULL::text) AS b, current_setting('no_such', NULL) AS c, current_setting('client' || '_encoding') AS d
SELECT current_setting('no_such', false) AS value
SELECT current_setting(name) AS value FROM (VALUES ('client_encoding'), ('no_such')) n (name)
SELECT current_setting(name) AS value FROM item
SELECT current_schemas(true), current_schemas(NULL) AS none, (current_schemas(false))[1] AS first, 'public' = ANY (current_schemas(false)) AS has
SELECT s FROM unnest(pg_catalog.current_schemas(true)) s
SELECT s FROM current_schemas(true) s
