-- One statement a line, with » where the error must point. PostgreSQL must refuse it with the same SQLSTATE.
»SELEC 1
SELECT 1 +»
SELECT a FROM t WHERE a = 1 »= true
SELECT a, »FROM t
SELECT 1 »year
SELECT »'abc
SELECT 1 »/* open
SELECT »1x
SELECT '😀', »nope
SELECT TOP »5 a FROM t
SELECT a FROM t x »QUALIFY a = 1
SELECT a FROM t JOIN u»
SELECT * FROM »(SELECT 1)
SELECT »*
SELECT * FROM »missing
SELECT »t.nope FROM t
SELECT »t.id FROM t x
SELECT »a FROM t, u
SELECT * FROM t, »t
SELECT * FROM w, t JOIN u ON »k = 1
SELECT * FROM t, (SELECT »t.a) x
SELECT * FROM t JOIN w USING (»id)
SELECT * FROM t JOIN u USING (id, »id)
SELECT * FROM t »RIGHT JOIN LATERAL (SELECT t.a) x ON true
SELECT * FROM e x (p, q, »r)
SELECT a »+ s FROM t
SELECT »nope(a) FROM t
SELECT »sum(s) FROM t
SELECT »max(f) FROM t
SELECT »abs(DISTINCT a) FROM t
SELECT »rank() FROM t
SELECT rank() OVER »nope FROM t
SELECT »'x'::int
SELECT d»::int FROM t
SELECT a FROM t WHERE »a
SELECT a FROM t WHERE f AND »s
SELECT »CASE WHEN f THEN 1 ELSE s END FROM t
SELECT sum(a), »a FROM t
SELECT »b FROM t GROUP BY a
SELECT »z FROM w GROUP BY k
SELECT (SELECT 1 FROM u WHERE u.id = »t.b) FROM t GROUP BY a
SELECT a FROM t WHERE »sum(a) > 1
SELECT a FROM t WHERE »sum(a) IN (SELECT 1)
SELECT sum(»count(*)) FROM t
SELECT »count(*) FROM t GROUP BY 1
SELECT a FROM t WHERE »rank() OVER () = 1
SELECT a FROM t GROUP BY a HAVING »rank() OVER () = 1
SELECT a FROM t ORDER BY »2
SELECT a FROM t ORDER BY »'a'
SELECT a AS x, b AS x FROM t ORDER BY »x
SELECT DISTINCT a FROM t ORDER BY »b
SELECT DISTINCT ON (»a) a FROM t ORDER BY b
SELECT a FROM t LIMIT »-1
SELECT a FROM t »UNION SELECT a, id FROM u
SELECT a FROM t »UNION SELECT v FROM u
SELECT a FROM t UNION SELECT a FROM u ORDER BY »id
SELECT »(SELECT a, b FROM t)
SELECT 1 »IN (SELECT a, b FROM t)
SELECT (1, 2) »= (1, 2, 3)
VALUES (1), »(1, 2)
WITH x AS (SELECT 1), »x AS (SELECT 2) TABLE x
SELECT »DEFAULT
INSERT INTO »missing VALUES (1)
INSERT INTO e (id, »nope) VALUES (1, 2)
INSERT INTO e (id, »id) VALUES (1, 2)
INSERT INTO e (id, »a) VALUES (1)
INSERT INTO e »VALUES (1, 2, 3)
INSERT INTO e VALUES (1, »true)
INSERT INTO e VALUES (1, »'one')
INSERT INTO e VALUES (1, 2) ON CONFLICT (»a) DO NOTHING
INSERT INTO e VALUES (1, 2) ON CONFLICT (id) DO UPDATE SET a = »a + 1
UPDATE t SET a = »sum(a)
UPDATE t SET a = »s
DELETE FROM t WHERE »nope
SELECT »staging.t.id FROM t
SELECT »public.t.id FROM t AS t
SELECT »public.t.* FROM staging.t
DELETE FROM staging.t WHERE »public.t.id = 1
SELECT * FROM »jsonb_to_recordset('[]')
SELECT * FROM »jsonb_to_recordset('[]') AS r (a INT, a INT)
SELECT * FROM t, »jsonb_to_recordset(a) AS r (x INT)
SELECT * FROM »unnest(ARRAY[1]) AS r (x INT)
SELECT »percentile_cont(ARRAY[0.5, 2]) WITHIN GROUP (ORDER BY a) FROM t
