-- One query a line. Names, types and rows must equal PostgreSQL's, and so must the order if the line ends in "-- ordered".
-- Each is also kept as a view, unless the line ends in "-- not a view".
-- Tokens and precedence
SELECT 1, -1, - -1, -2147483648, 2147483648, 9223372036854775808, 1.50, .5, 1., 1e3, 1.5e-3, 1e-2, 'x', NULL, true
SELECT 2 * 3 ^ 2, -2 ^ 2, 2 ^ 3 ^ 2, 'a' || 1 + 2, 1 + 2 || 'a', 7 % -4, 1<-1, 2*-3, 10 - 2 - 3, 100 / 10 / 5, @ -3 + 1, +a FROM t
SELECT a = b IS NULL, a IS NULL = f, a IS NULL IS NULL, a < b IS TRUE, a IN (1) IS NULL, a BETWEEN 1 AND 2 = f, s LIKE 'a%' = f FROM t
SELECT NOT a = 1 AND f, NOT f IS NULL, f = NOT f, a IN (1, 2) AND b = 10 OR f, a = 1 IS DISTINCT FROM f, f IS NOT DISTINCT FROM a = 1 FROM t
SELECT f IS TRUE, f IS NOT TRUE, f IS FALSE, f IS NOT FALSE, f IS UNKNOWN, f IS NOT UNKNOWN, a ISNULL, a NOTNULL, NULL IS NULL FROM t
SELECT a NOT BETWEEN 1 AND 2, a BETWEEN SYMMETRIC 2 AND 1, a NOT IN (1, NULL), a IN (1, 2.5), s NOT LIKE '%a%', s ILIKE 'b%', s LIKE '%!_%' ESCAPE '!', a != 1 FROM t
SELECT 'it''s', E'a\tb\\\'\x41\101\u00e9', 'a\', $$a'b$$, $x$ $$ $x$, 1 /* a /* b */ c */ + 2, 'a' COLLATE "C"
SELECT "Id", "select", sample, minus, o."select", "Id" AS "Mixed", 1 AS from, 2 plain, 3 "Quoted", 4 AS UPPER FROM "Odd Name" o
SELECT public.t.id, T.A, pg_catalog.abs(-1) FROM public.t
SELECT 1 AS aaaaaaaaaabbbbbbbbbbccccccccccddddddddddeeeeeeeeeeffffffffffgggggggggg
-- Casts, literals, special forms and their names
SELECT 1::text, a::text, CAST(a + 1 AS bigint), '1'::int::smallint, 1::numeric(5,2), 1::decimal, 1::double precision, 1::float, 'abcdef'::varchar(3), 'a'::character varying, 't'::boolean, -a::bigint FROM t
SELECT DATE '2024-01-31', TIMESTAMP '2024-01-31 10:00', TIMESTAMP WITHOUT TIME ZONE '2024-01-01', INTERVAL '1 day', INTERVAL '3' MONTH, INTERVAL '-2' YEAR, INTERVAL '1.5' SECOND, numeric(4,1) '1.25', double precision '2', text 'a'
SELECT d + INTERVAL '1' MONTH, d - 1, d - d, d - INTERVAL '1' DAY * 2, date_trunc('month', d::timestamp), date(d) FROM t
SELECT CASE WHEN f THEN 1 END, CASE a WHEN 1 THEN 'one' WHEN 2 THEN s END, CASE WHEN f THEN 1 ELSE b END, CASE WHEN f THEN 1 ELSE 2::int END, (CASE WHEN f THEN 1 END)::text FROM t
SELECT coalesce(a, b, 0), nullif(a, 1), greatest(a, n), least(a, b), coalesce(a, 0)::text, (a), ((a + 1)), left(s, 2), right(s, 1) FROM t
SELECT EXTRACT(year FROM d), EXTRACT('dow' FROM d), SUBSTRING(s FROM 2 FOR 2), SUBSTRING(s FROM 2), SUBSTRING(s FOR 2), substring(s, 2, 1), POSITION('p' IN s) FROM t
SELECT TRIM(s), TRIM(BOTH 'a' FROM s), TRIM(LEADING FROM s), TRIM(TRAILING 'e ' FROM s), TRIM(FROM s), trim(s, 'ae'), TRIM('a' FROM s) FROM t
SELECT (a, b) = (1, 10), (a, b) <> (1, 10), (a, b) < (1, 20), (a, b, id) >= (1, 10, 2), (a, b) IN ((1, 10), (2, NULL)), ROW(a, b) IS NULL, (a, b) IS NOT NULL, (a, b) IS DISTINCT FROM (2, NULL) FROM t
SELECT (SELECT 1), (SELECT max(a) FROM t), (SELECT * FROM (SELECT 2 AS two) x)::text, EXISTS (SELECT 1), NOT EXISTS (SELECT), 1 IN (SELECT 1), ((SELECT 1) + 1), ((SELECT 1) UNION (SELECT 1))
SELECT current_date > DATE '2020-01-01', now() >= now() -- not a view
-- Joins
SELECT * FROM t, u
SELECT * FROM t JOIN u ON t.a = u.a AND t.id < u.id + 1
SELECT * FROM t LEFT JOIN u ON t.a = u.a AND u.c > 1
SELECT * FROM t RIGHT OUTER JOIN u ON t.a = u.a AND t.f
SELECT * FROM t FULL JOIN u ON t.a = u.a AND t.id > 1
SELECT * FROM t JOIN u USING (a, id)
SELECT *, a, t.a, u.a FROM t LEFT JOIN u USING (a)
SELECT *, u.* FROM t RIGHT JOIN u USING (id)
SELECT * FROM t FULL JOIN u USING (id) FULL JOIN e USING (id)
SELECT * FROM w LEFT JOIN (t FULL JOIN u USING (id)) ON id = k + 7
SELECT * FROM t NATURAL JOIN u
SELECT * FROM t NATURAL FULL JOIN u
SELECT * FROM t NATURAL JOIN w
SELECT * FROM t CROSS JOIN w RIGHT JOIN u ON u.id = w.k AND t.id = w.j
SELECT * FROM t LEFT JOIN u JOIN w ON w.k = u.id ON t.a = u.a
SELECT * FROM w, t RIGHT JOIN u ON t.id = u.id WHERE k = 3
SELECT j.*, j.q FROM (t JOIN u USING (id)) AS j (q)
SELECT * FROM ((SELECT 1 AS k) x JOIN (((SELECT * FROM w))) y USING (k))
SELECT p, x.a FROM t x (p)
SELECT id, count(*) FROM t FULL JOIN u USING (id) GROUP BY id
SELECT t.id, u.id FROM t JOIN u ON t.a = u.a AND EXISTS (SELECT 1 FROM w WHERE k = t.id AND j = u.id)
SELECT * FROM t LEFT JOIN u ON t.a = u.a AND u.id IN (SELECT z FROM w) AND NOT EXISTS (SELECT 1 FROM w WHERE k = t.id + 2)
SELECT * FROM t RIGHT JOIN u ON u.id = (SELECT max(j) FROM w WHERE k = t.a)
SELECT * FROM t, LATERAL (SELECT u.id + t.id AS total FROM u WHERE u.a = t.a) x
SELECT * FROM t LEFT JOIN LATERAL (SELECT id, 1 AS one FROM u WHERE u.a <= t.a ORDER BY id DESC LIMIT 2) x ON x.id > 1
SELECT * FROM t, w JOIN LATERAL (SELECT count(*) FROM u WHERE u.a = t.a AND u.id > w.k) x ON true
-- Grouping
SELECT count(*), count(a), sum(a), sum(b), sum(n), avg(a), avg(b), avg(n), min(s), max(d), max(n), bool_and(f), bool_or(f), every(f), count(NULL), max('a') FROM t
SELECT sum(c), avg(c), min(c), sum(x), avg(x), max(v), min(ts), max(ts - ts) FROM u
SELECT count(*), sum(a), max(a) FROM e
SELECT a, count(DISTINCT b), sum(DISTINCT n), count(*) FILTER (WHERE f), sum(ALL b) FILTER (WHERE s LIKE 'a%') FROM t GROUP BY a
SELECT a + 1, (a + 1) * 2.0, count(*) FROM t GROUP BY a + 1 HAVING a + 1 > 1
SELECT a % 2 AS parity, 'x', count(*) FROM t GROUP BY parity, 2
SELECT b AS a, count(*) FROM t GROUP BY a, 1, t.a
SELECT a, b FROM t GROUP BY (a, b)
SELECT count(*) FROM e GROUP BY ()
SELECT 1 FROM e HAVING true
SELECT 'x', count(*) FROM e GROUP BY 1
SELECT t.*, count(u.id) FROM t LEFT JOIN u ON u.a = t.a GROUP BY t.id HAVING t.b > 1 OR t.f
SELECT k, j, z FROM w GROUP BY j, k
SELECT a FROM t GROUP BY a HAVING sum(b) > 5 ORDER BY max(id) DESC -- ordered
SELECT DISTINCT a, 'x' FROM t ORDER BY t.a DESC -- ordered
SELECT DISTINCT count(*) FROM t GROUP BY a
SELECT DISTINCT ON (a) a, id, count(*) OVER () FROM t ORDER BY a, b DESC, id -- ordered
SELECT DISTINCT ON (1, f) a, f FROM t ORDER BY a
-- Order and limits
SELECT id, a FROM t ORDER BY a, id DESC -- ordered
SELECT id FROM t ORDER BY a DESC, b NULLS FIRST, 1 -- ordered
SELECT -id AS a FROM t ORDER BY a -- ordered
SELECT -id AS a FROM t ORDER BY a + 0 DESC NULLS LAST, id -- ordered
SELECT id, id FROM t ORDER BY id LIMIT 1 + 1 OFFSET 2 -- ordered
SELECT id FROM t ORDER BY id OFFSET 1 ROW FETCH FIRST 2 ROWS ONLY -- ordered
SELECT id FROM t ORDER BY id FETCH NEXT ROW ONLY
SELECT id FROM t ORDER BY id OFFSET 5 LIMIT ALL
SELECT id FROM t LIMIT NULL
SELECT id FROM t LIMIT 0 -- not a view
(SELECT id FROM t ORDER BY b, id) LIMIT '2' -- ordered
(SELECT id FROM t) ORDER BY b, id -- ordered
SELECT * FROM (SELECT id FROM t ORDER BY id DESC LIMIT 3) x WHERE id < 7
-- Set operations, VALUES and WITH
SELECT a FROM t UNION SELECT c FROM u INTERSECT SELECT z FROM w EXCEPT ALL SELECT 0
SELECT a FROM t INTERSECT ALL SELECT a FROM u UNION ALL SELECT x FROM u
SELECT a AS first, NULL, '2024-01-01', n FROM t UNION SELECT id, c, ts, 1 FROM u ORDER BY 2, first DESC, 3, 4 LIMIT 6 -- ordered
SELECT NULL UNION ALL SELECT NULL
SELECT v FROM u UNION SELECT s FROM t
SELECT n, n FROM t EXCEPT SELECT n, 1.5 FROM t
(SELECT id FROM t ORDER BY id LIMIT 1) UNION ALL (SELECT id FROM u ORDER BY id DESC LIMIT 1)
VALUES (1, 'a'), (2.5, NULL) ORDER BY column1 DESC -- ordered
SELECT * FROM (VALUES (1, '2024-01-01'), ((SELECT max(id) FROM u), DATE '2020-01-01')) x (p)
TABLE w
WITH x AS (SELECT a, count(*) FROM t GROUP BY a), y (p) AS NOT MATERIALIZED (SELECT * FROM x) SELECT * FROM x JOIN y ON p = x.a
WITH t AS (SELECT id + 1 AS id FROM t) SELECT * FROM t, public.t AS o, (WITH t AS (SELECT max(id) FROM t) TABLE t) m
WITH x AS (SELECT 'a' AS c) SELECT c FROM x UNION SELECT c || 'b' FROM x
-- Windows
SELECT id, row_number() OVER (PARTITION BY a ORDER BY id DESC), rank() OVER (ORDER BY b), dense_rank() OVER (ORDER BY b DESC NULLS LAST) + 1, rank() OVER () FROM t
SELECT a, rank() OVER (ORDER BY sum(b) DESC), sum(count(*)) OVER () FROM t GROUP BY a HAVING count(*) > 0
SELECT id, rank() OVER o, rank() OVER (p ORDER BY n), count(*) OVER p FROM t WINDOW p AS (PARTITION BY a), o AS (p ORDER BY b)
SELECT id, sum(b) OVER (PARTITION BY a), avg(n) FILTER (WHERE f) OVER (PARTITION BY d, f), max(s) OVER () FROM t WHERE id IN (SELECT id + 1 FROM t)
SELECT id FROM t ORDER BY row_number() OVER (ORDER BY b, id) DESC LIMIT 3 -- ordered
-- Subqueries (SubqueryFuzzTest draws many more)
SELECT id FROM t WHERE a NOT IN (SELECT a FROM u)
SELECT id FROM t WHERE a NOT IN (SELECT a FROM e)
SELECT id FROM t WHERE a NOT IN (SELECT c FROM u WHERE u.a = t.a)
SELECT id, (a, b) IN (SELECT a, c * 10 FROM u), (a, b) NOT IN (SELECT k, z FROM w WHERE j <= t.id) FROM t
SELECT id FROM t WHERE (a, b) NOT IN (SELECT k, z FROM w)
SELECT id, n > ALL (SELECT c FROM u WHERE c > 0), x.s = SOME (SELECT v FROM u), f < ANY (SELECT f FROM t), '1' IN (SELECT a FROM u), d IN (SELECT ts FROM u) FROM t x
SELECT id FROM t WHERE (SELECT count(*) FROM u WHERE u.a = t.a) = 0
SELECT id, (SELECT count(*) + t.id FROM u WHERE u.a = t.a HAVING count(*) < 2), (SELECT t.a + 1), (SELECT f FROM t i WHERE i.id = t.a), (SELECT v FROM u WHERE id = t.id) FROM t
SELECT id, CASE WHEN a <> 1 THEN (SELECT id FROM u WHERE u.a = t.a) END FROM t
SELECT id, (SELECT id FROM u WHERE u.a = t.a ORDER BY id DESC LIMIT 1 OFFSET 1) FROM t
SELECT id FROM t WHERE EXISTS (SELECT 1 / (c - c) FROM u WHERE u.a = t.a LIMIT 1) AND EXISTS (SELECT count(*) FROM e WHERE e.a = t.a)
SELECT a, (SELECT count(*) FROM u WHERE u.a = t.a), sum(b) IN (SELECT id FROM u) FROM t GROUP BY a HAVING count(*) >= (SELECT min(j) FROM w WHERE k = a)
SELECT (SELECT max(c) FROM u WHERE u.a = t.a) AS m, sum((SELECT count(*) FROM w WHERE k = t.id)) FROM t GROUP BY m
SELECT a + 1 FROM t GROUP BY a + 1 HAVING a + 1 IN (SELECT k FROM w)
SELECT id, (SELECT count(*) FROM u WHERE u.id < t.b) FROM t GROUP BY id
SELECT id, (WITH x AS (SELECT * FROM u WHERE u.a = t.a) SELECT count(*) FROM x, x y WHERE x.id IN (SELECT id FROM x)) FROM t
SELECT id, (SELECT max(p) FROM (VALUES (t.a), (t.b), (3)) x (p)) FROM t
SELECT id, (SELECT max(r) FROM (SELECT rank() OVER (ORDER BY c) AS r FROM u WHERE u.a = t.a) x), (SELECT sum(r) FROM (SELECT sum(c) OVER (PARTITION BY v) AS r FROM u WHERE u.id > t.a) x) FROM t
SELECT id FROM t WHERE (SELECT max(k) FROM w WHERE j = t.a) IN (SELECT a FROM u WHERE u.id <= t.id)
SELECT id FROM t ORDER BY (SELECT count(*) FROM u WHERE u.a = t.a), id -- ordered
-- Ordered windows
SELECT id, lag(a) OVER (ORDER BY id), lead(s, 2) OVER (ORDER BY id), lag(n, 1, 0) OVER (PARTITION BY f ORDER BY d DESC, id), lead(a, -1, b) OVER (ORDER BY id), lag(a, NULL) OVER (ORDER BY id) FROM t
SELECT id, sum(a) OVER w, count(*) OVER w, count(s) OVER w, avg(b) OVER w, min(s) OVER w, max(n) OVER w, bool_and(f) OVER w, sum(n) FILTER (WHERE f) OVER w FROM t WINDOW w AS (ORDER BY a)
SELECT id, first_value(s) OVER w, last_value(s) OVER w, nth_value(s, 2) OVER w, row_number() OVER w FROM t WINDOW w AS (PARTITION BY f ORDER BY id ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)
SELECT id, ntile(3) OVER (ORDER BY id), ntile(10) OVER (PARTITION BY f ORDER BY id), percent_rank() OVER (ORDER BY a), cume_dist() OVER (PARTITION BY f ORDER BY a DESC) FROM t
SELECT id, sum(x) OVER (ORDER BY id ROWS 1 PRECEDING), avg(x) OVER (ORDER BY id), sum(ts - '2023-01-01') OVER (ORDER BY id), count(*) OVER (ORDER BY ts RANGE '1 month' PRECEDING), count(*) OVER (ORDER BY x DESC RANGE BETWEEN 1.5 PRECEDING AND 2 FOLLOWING) FROM u
SELECT id, array_agg(a) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING), string_agg(s, '|') OVER (ORDER BY id), string_agg(s, '|') OVER (PARTITION BY f ORDER BY id ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING), stddev(n) OVER (ORDER BY d GROUPS 1 PRECEDING) FROM t
SELECT a, sum(b), sum(sum(b)) OVER (ORDER BY a), lag(count(*)) OVER (ORDER BY a) FROM t GROUP BY a
SELECT id, (SELECT max(p) FROM (SELECT lag(c) OVER (ORDER BY id) AS p FROM u WHERE u.a = t.a) x), (SELECT sum(p) FROM (SELECT sum(c + t.id) OVER (ORDER BY id) AS p FROM u) x) FROM t
SELECT * FROM (SELECT a, lag(a) OVER (ORDER BY a) AS p FROM (SELECT a FROM t UNION ALL SELECT a FROM u) x) y WHERE a IS DISTINCT FROM p
SELECT t.id, u.id, p FROM (SELECT id, lead(a) OVER (ORDER BY id) AS p FROM t) t LEFT JOIN u ON u.a = p
-- Aggregates that need an order, statistics and grouping sets
SELECT f, string_agg(s, ', ' ORDER BY id DESC), array_agg(a ORDER BY d, id), array_agg(DISTINCT a), string_agg(DISTINCT s, '-' ORDER BY s DESC), array_agg(id ORDER BY id) FILTER (WHERE a > 1), count(*), jsonb_agg(d ORDER BY id) FROM t GROUP BY f
SELECT string_agg(s, id::text ORDER BY id), array_agg(a ORDER BY a), mode() WITHIN GROUP (ORDER BY a), percentile_disc(0.5) WITHIN GROUP (ORDER BY s) FROM t WHERE id > 3
SELECT string_agg(a::text, ','), percentile_cont(0.5) WITHIN GROUP (ORDER BY a), stddev(a) FROM e WHERE id = 2
SELECT a, percentile_cont(0.25) WITHIN GROUP (ORDER BY n DESC), percentile_disc(0) WITHIN GROUP (ORDER BY d), percentile_cont(0.3) WITHIN GROUP (ORDER BY d::timestamp - '2020-01-01'), mode() WITHIN GROUP (ORDER BY b DESC) FROM t GROUP BY a
SELECT f, stddev(a), stddev_pop(n), variance(b), var_pop(n), var_samp(id * 0) FROM t GROUP BY f
SELECT a, round(stddev(x)::numeric, 9), round(var_pop(x)::numeric, 9), round(corr(x, id)::numeric, 9), round(covar_samp(x, id)::numeric, 9), round(regr_slope(x, id)::numeric, 9), round(regr_intercept(x, id)::numeric, 9), sum(x::real) FROM u GROUP BY ROLLUP (a)
SELECT a, f, sum(b), count(DISTINCT s), grouping(a, f), grouping(f) FROM t GROUP BY ROLLUP (a, f)
SELECT a + 1, f, d, max(s), string_agg(s, '' ORDER BY id) FROM t GROUP BY d, CUBE (a, f) HAVING grouping(a) = 0 OR count(*) > 1
SELECT k, j, count(*), rank() OVER (PARTITION BY grouping(k) + grouping(j) ORDER BY sum(z)) FROM w GROUP BY GROUPING SETS ((k, j), k, (), ROLLUP ((j)))
SELECT a, count(*) FROM e GROUP BY CUBE (a)
SELECT id, (SELECT count(*) FROM (SELECT c FROM u WHERE u.a = t.a GROUP BY ROLLUP (c)) x) FROM t
-- Functions that return sets
SELECT * FROM generate_series(1, 10, 4), generate_series(2.5, 1, -0.5) AS g
SELECT d::date, d FROM generate_series(date '2024-01-31', date '2024-05-01', '1 month') AS d
SELECT id, g, o FROM t, generate_series(1, a) WITH ORDINALITY AS x (g, o)
SELECT id, part FROM t LEFT JOIN LATERAL regexp_split_to_table(nullif(s, ''), 'a') part ON true
SELECT id, g FROM t LEFT JOIN generate_series(a, 2) g ON g > id - 1
SELECT * FROM t, generate_series(0, t.a) WITH ORDINALITY AS x (g, o) JOIN u ON u.a = g
SELECT * FROM t, u JOIN generate_series(0, t.a) g ON u.a = g JOIN w ON w.k = u.id
SELECT * FROM t, generate_series(0, t.a) g LEFT JOIN u ON u.a = g LEFT JOIN w ON w.k = u.id
SELECT * FROM t, u RIGHT JOIN generate_series(0, t.a) g ON u.a = g
SELECT * FROM t, u LEFT JOIN generate_series(0, t.a) g ON u.a = g
SELECT * FROM t, w JOIN (generate_series(0, t.a) g (a) LEFT JOIN u USING (a)) ON w.k = g.a
SELECT * FROM t, generate_series(0, t.a) g JOIN generate_series(1, t.id) h ON g = h
SELECT * FROM t, generate_series(0, t.a) g JOIN LATERAL (SELECT * FROM u WHERE u.id = g) x ON true
SELECT * FROM t JOIN (generate_series(0, t.a) g JOIN u ON u.a = g) ON u.id <> t.id
SELECT * FROM t LEFT JOIN (generate_series(0, t.a) g JOIN u ON u.a = g) ON true
SELECT id, (SELECT count(*) FROM w, generate_series(w.k, t.a) g JOIN u ON u.a = g AND u.id <> t.id) FROM t
SELECT id, (SELECT count(*) FROM string_to_table(s, 'p') g LEFT JOIN u ON u.v = g WHERE g <> s) FROM t
SELECT k, j, l.* FROM w LEFT JOIN (SELECT s, id FROM t) x ON x.id = k, LATERAL (SELECT g, count(u.id) FROM string_to_table(x.s, NULL) g LEFT JOIN u ON u.v > g GROUP BY g) l
SELECT a FROM (SELECT a, s FROM t) x WHERE EXISTS (SELECT 1 FROM string_to_table(s, NULL) g JOIN t ON left(t.s, 1) = g AND t.a <> x.a)
SELECT id, (SELECT count(*) FROM u WHERE u.id < t.id AND u.a + 1 > 1), a NOT IN (SELECT z FROM w LEFT JOIN u ON u.id = z + 1 WHERE k <> t.id) FROM t
SELECT a, generate_series(1, a), unnest(ARRAY[s, 'z']), count(*) OVER () FROM t
SELECT unnest(string_to_array(s, 'p')) AS part, count(*) FROM t GROUP BY 1
SELECT a, g FROM (SELECT a FROM t INTERSECT ALL SELECT a FROM u) x, generate_series(0, a) g
SELECT id, e, e.value ->> 'a', kv.* FROM t, jsonb_array_elements(jsonb_build_array(jsonb_build_object('a', a, 's', s), '{}'::jsonb)) e, jsonb_each_text(e) kv
SELECT id, (SELECT sum(g) FROM generate_series(t.a, t.id) g), EXISTS (SELECT FROM unnest(ARRAY[1, t.a]) x WHERE x = t.id) FROM t
SELECT * FROM unnest(ARRAY[1, 2], ARRAY['a']) AS x (p, q), upper('x'), regexp_matches('a1b2', '(.)(\d)', 'g')
SELECT generate_series(min(ts), max(ts), '200 days') FROM u
-- LIMIT that leaves no choice
SELECT id, (SELECT v FROM u WHERE u.id = t.a LIMIT 1), (SELECT max(c) FROM u LIMIT 1) FROM t
SELECT a, NULL::text AS z FROM t LIMIT 0
-- Everyday types
SELECT s::char(3) AS k, (d AT TIME ZONE 'Europe/Paris')::time AS h, date_trunc('month', d), min(a::real), max(ARRAY[a]), count(DISTINCT to_jsonb(n)) FROM t GROUP BY 1, 2, 3
SELECT t.id, u.id FROM t JOIN u ON t.s::char(5) = u.v AND md5(t.s)::uuid = md5(u.v)::uuid AND u.ts::timestamptz >= t.d
-- A schema before a column's table means that very table
SELECT id FROM staging.t WHERE NOT EXISTS (SELECT 1 FROM t WHERE public.t.id = staging.t.id)
SELECT id, (SELECT sum(a) FROM staging.t WHERE staging.t.id = public.t.id) FROM t
SELECT t.id, l.* FROM t, LATERAL (SELECT public.t.* FROM staging.t WHERE t.id = 9) l
WITH t AS (SELECT id FROM u) SELECT id FROM public.t WHERE EXISTS (SELECT 1 FROM t WHERE t.id = public.t.id)
SELECT id FROM t WHERE EXISTS (SELECT 1 FROM u AS t WHERE t.id = public.t.id)
-- DISTINCT ON picks its rows before a set-returning function repeats them, unless that is a key
SELECT DISTINCT ON (k) k, generate_series(1, z) FROM w ORDER BY k, j DESC
SELECT DISTINCT ON (k) k, count(*) OVER (), lag(j) OVER (ORDER BY k, j), unnest(ARRAY[j, z]) FROM w ORDER BY k, j
SELECT DISTINCT ON (k) k, generate_series(1, z) AS g FROM w ORDER BY k, g DESC
SELECT DISTINCT ON (k) k, generate_series(1, z) FROM w ORDER BY k DESC, j LIMIT 3 -- not a view
-- FILTER guards an aggregate's order
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY 100 / a) FILTER (WHERE a > 0), mode() WITHIN GROUP (ORDER BY 100 / a) FILTER (WHERE a > 0) FROM t
SELECT f, array_agg(id ORDER BY 100 / a, id) FILTER (WHERE a > 0), array_agg(DISTINCT 100 / a) FILTER (WHERE a > 0) FROM t GROUP BY f
SELECT array_agg(id ORDER BY (SELECT z FROM w WHERE k = t.id), id) FILTER (WHERE id > 2) FROM t
-- A constant key leaves equal constants alone
SELECT 'EQUAL', 1 = ANY (array_agg(id)) FROM t GROUP BY 1
-- What needs an order and has none takes that of its subquery
SELECT id, (SELECT array_agg(j) FROM (SELECT j FROM w WHERE k = t.id ORDER BY j DESC) o) FROM t
SELECT id, l.* FROM t, LATERAL (SELECT jsonb_agg(z), string_agg(note, '') FROM (SELECT z, 'x' AS note FROM w WHERE k <= t.id ORDER BY j DESC, k) o) l
SELECT id, l.* FROM t, LATERAL (SELECT j, row_number() OVER () FROM (SELECT j FROM w WHERE k = t.id ORDER BY j DESC) o) l -- not a view
SELECT id, (SELECT j FROM (SELECT j FROM w WHERE k = t.id ORDER BY j DESC) o LIMIT 1) FROM t -- not a view
SELECT id, lag(id) OVER (), sum(id) OVER (ROWS 1 PRECEDING), sum(id) OVER (), rank() OVER () FROM (SELECT * FROM t ORDER BY s, id) q
SELECT jsonb_agg(id), array_agg(DISTINCT a), count(*) FROM (SELECT id, a FROM (SELECT * FROM t ORDER BY s DESC, id) q WHERE id > 1) r
WITH o AS (SELECT DISTINCT k, j FROM w ORDER BY j DESC, k) SELECT j, array_agg(k), (SELECT array_agg(j) FROM o) FROM o GROUP BY j
SELECT array_agg(a) FROM (SELECT a FROM t UNION SELECT a FROM u ORDER BY 1 DESC) o
SELECT array_agg(id) FROM (SELECT id FROM t ORDER BY id DESC LIMIT 3) o
-- Tiny doubles round to zero
SELECT stddev(x * 1e-200), var_pop(x * 1e-200), covar_pop(x * 1e-200, x * 1e-200) FROM u
SELECT id, avg(CASE id WHEN 1 THEN 5e-324::float8 ELSE 0 END) OVER (ORDER BY id) FROM u
-- With COLLATE a name is an expression, so it means the input column
SELECT upper(s) AS s FROM t WHERE id < 3 ORDER BY s COLLATE "C" LIMIT 1
-- One column under two names is two keys
SELECT a AS x, a AS y, count(*) FROM t GROUP BY x, ROLLUP (y)
SELECT a, a AS y, count(*) FROM t GROUP BY CUBE (a, 2)
-- Two untyped texts are a pattern and an escape
SELECT substring('hello' FROM '2' FOR '3'), substring(s FROM 'a%' FOR '#') FROM t
-- A single constant among columns is compared by itself
SELECT id, d IN (d::timestamptz + interval '1 hour', '2024-01-31 10:00') FROM t
-- A subquery's order passes a query that has subqueries of its own
SELECT array_agg(x) FROM (SELECT (SELECT count(*) FROM u WHERE u.id = o.a) || '/' || id AS x FROM (SELECT * FROM t ORDER BY id DESC) o) p
SELECT array_agg(id) FROM (SELECT id FROM (SELECT * FROM t ORDER BY id DESC) o WHERE NOT EXISTS (SELECT 1 FROM u WHERE u.id = o.a + 100)) p
-- A subquery fails only for the rows that use it
SELECT id, CASE WHEN id < 0 THEN (SELECT sum(1 / (id - id)) FROM u) ELSE 0 END, coalesce(id, (SELECT max(1 / (id - id)) FROM u)) FROM t
SELECT id, CASE WHEN id = 2 THEN (SELECT sum(10 / (u.id - 1)) FROM u WHERE u.id = t.id) END FROM t
SELECT id, CASE WHEN id > 1 THEN (SELECT count(*) FROM u WHERE u.id = 2 / (t.id - 1)) END FROM t
SELECT id, CASE WHEN f THEN (SELECT sum(10 / id) FROM u) WHEN a = 1 THEN -(SELECT sum(10 / id) FROM u) ELSE (SELECT sum(10 / id) FROM u) + 1 END FROM t
SELECT id, f OR a IN (SELECT 2 / id FROM u), f AND a NOT IN (SELECT 2 / u.id FROM u WHERE u.a = t.a), f AND EXISTS (SELECT 1 FROM u WHERE 2 / id = 1) FROM t
SELECT a, sum((SELECT max(10 / id) FROM u)) FILTER (WHERE f), CASE WHEN count(*) > 1 THEN (SELECT max(10 / id) FROM u) END FROM t GROUP BY ROLLUP (a)
SELECT coalesce((SELECT 9 / id FROM u WHERE id = t.a + 2), (SELECT 8 / id FROM u WHERE id = t.a + 1), (SELECT 7 / id FROM u WHERE id = t.id)) FROM t
SELECT id, (SELECT sum(CASE WHEN u.id > t.id THEN (SELECT max(10 / id) FROM u) END) FROM u WHERE u.a = t.a) FROM t
SELECT ((ARRAY[a, 2, 3])[2:])[1], ((ARRAY['[7]'::jsonb])[1])[0], ('[[7]]'::jsonb)[0][0] AS j FROM t
-- A filter that tells 1 from 1.0 stays above a set operation
SELECT * FROM (SELECT id::numeric AS v FROM t EXCEPT SELECT round(id, 1) FROM t WHERE id > 1) q WHERE v::text NOT LIKE '%.0'
SELECT * FROM (SELECT INTERVAL '1 day' AS v FROM t EXCEPT SELECT INTERVAL '24 hours' FROM t) q WHERE extract(day FROM v) = 1
-- One that cannot tell them apart still keeps a group from failing
SELECT * FROM (SELECT id::char(3) AS k, sum(10 / (id - 1)) FROM t GROUP BY 1) q WHERE k = '2' -- not a view
SELECT * FROM (SELECT id::char(3) AS k, sum(10 / (id - 1)) FROM t GROUP BY 1) q WHERE k LIKE '2%' -- not a view
SELECT * FROM (SELECT id::real AS k, sum(10 / (id - 1)) FROM t GROUP BY 1) q WHERE k > 1.5 -- not a view
SELECT * FROM (SELECT id::float8 AS k, sum(10 / (id - 1)) FROM t GROUP BY 1) q WHERE abs(k) > 1.5 -- not a view
-- Writing JSON, and reading it as rows
SELECT f, json_agg(s ORDER BY id), json_agg(json_build_object('id', id, 'n', n, 'd', d) ORDER BY a, id), json_agg(ARRAY[a, b] ORDER BY id) FILTER (WHERE id > 1) FROM t GROUP BY f
SELECT json_agg(DISTINCT a), jsonb_agg(DISTINCT s ORDER BY s DESC), json_agg(DISTINCT d), json_agg(id) FILTER (WHERE false), json_object_agg(id, a) FILTER (WHERE false) FROM t
SELECT f, json_object_agg(id, s ORDER BY id), jsonb_object_agg(coalesce(a, 0), n ORDER BY id), json_object_agg(s, d ORDER BY id) FILTER (WHERE s IS NOT NULL) FROM t GROUP BY f
SELECT id, json_agg(a) OVER (ORDER BY id ROWS 1 PRECEDING), json_object_agg(id, s) OVER (ORDER BY id), jsonb_object_agg(id, f) OVER (PARTITION BY a) FROM t
SELECT id, to_json(t), row_to_json(t.*), to_jsonb(t), json_build_object('row', t, 'id', id), jsonb_build_array(t) FROM t
SELECT t.id, json_agg(u ORDER BY u.id), jsonb_agg(u.* ORDER BY u.id), json_agg(to_json(u) ORDER BY u.id), json_object_agg(coalesce(u.id, 0), u ORDER BY u.id) FROM t LEFT JOIN u ON u.a = t.a GROUP BY t.id
SELECT to_json(t), to_json(u) FROM t FULL JOIN u USING (id)
SELECT id, (SELECT json_agg(o) FROM (SELECT j, z FROM w WHERE k = t.id ORDER BY j DESC) o), (SELECT to_json(t)) FROM t
SELECT to_json(a) FROM t a
SELECT id, r.* FROM t, jsonb_to_recordset(jsonb_build_array(to_jsonb(t), '{"a": "7", "n": 1.005, "s": [1], "l": "{3}"}'::jsonb, '{"l": [1, null], "s": null}'::jsonb)) AS r (a INT, n NUMERIC(9, 2), s TEXT, d DATE, f BOOLEAN, l INT[])
SELECT t.id, r.* FROM t LEFT JOIN json_to_recordset(CASE WHEN a > 1 THEN json_build_array(t, t) END) r (s JSON, "n" JSONB, b DOUBLE PRECISION) ON true
SELECT id, x, y, z FROM t, json_to_record(CASE WHEN f THEN '{"x": "\u0041", "y": { "a" : 1 }, "z": 1, "z": 1e1}'::json END) AS (x JSON, y TEXT, z CHAR(4))
SELECT * FROM jsonb_to_record('{"a": null, "b": "x", "c": [], "e": ["2024-01-02"]}') AS r (a JSONB, b JSON, c TEXT[], e DATE[])
-- Formats, and arrays of percentiles
SELECT format('%s (%I, %L)', s, id, d), to_char(n, 'FM999,990.00'), to_char(a, '009S'), substring(s FROM '[a-z]') FROM t
SELECT to_char(sum(n), '9G999D9PR'), format('%-6s|', f), count(*) FROM t GROUP BY 2
SELECT f, percentile_cont(ARRAY[0.75, NULL, 0.25]) WITHIN GROUP (ORDER BY n), percentile_disc(ARRAY[0, 0.5, 1]) WITHIN GROUP (ORDER BY s DESC) FILTER (WHERE id > 2) FROM t GROUP BY f
SELECT percentile_cont('{}'::float8[]) WITHIN GROUP (ORDER BY a), percentile_disc(NULL::float8[]) WITHIN GROUP (ORDER BY a), percentile_cont(ARRAY[0.5]) WITHIN GROUP (ORDER BY a * INTERVAL '1 day') FROM t
SELECT percentile_cont(ARRAY[0.5]) WITHIN GROUP (ORDER BY a), percentile_disc('{}'::float8[]) WITHIN GROUP (ORDER BY a) FROM e
SELECT to_json(z), to_jsonb(y) FROM t z (one, two), (SELECT id, a FROM u) y (three) WHERE one = three
