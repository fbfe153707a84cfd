-- Valid in PostgreSQL and refused here: the statement with » where the error must point, then the name that it must give.
»WITH RECURSIVE r AS (SELECT 1) TABLE r -- WITH RECURSIVE
WITH x AS (»DELETE FROM t RETURNING id) TABLE x -- a write inside WITH
SELECT (SELECT »max(t.a)) FROM t -- enclosing query
SELECT a FROM t ORDER BY a FETCH FIRST 1 ROW »WITH TIES -- WITH TIES
SELECT a FROM t »FOR UPDATE -- FOR UPDATE
SELECT a »INTO copy FROM t -- SELECT INTO
SELECT a FROM t »TABLESAMPLE SYSTEM (1) -- TABLESAMPLE
DELETE FROM »pg_catalog.pg_class -- schema "pg_catalog"
SELECT s COLLATE »"default" FROM t -- collation
SELECT »INTERVAL '1-2' YEAR TO MONTH -- INTERVAL with fields
SELECT »random() -- random()
SELECT 1 LIMIT »(SELECT 1) -- a subquery in LIMIT
SELECT 1 FROM t LEFT JOIN u ON »EXISTS (SELECT 1 FROM w WHERE k = t.id AND j = u.id) -- both sides
DELETE FROM e RETURNING »(SELECT 1) -- a subquery in RETURNING
»TRUNCATE e -- TRUNCATE
»CREATE TABLE x (id INT) -- shunt apply
SELECT »ARRAY(SELECT 1) -- ARRAY of a subquery
SELECT »ARRAY[[1]] -- more than one dimension
SELECT '10:00'::»time with time zone -- type "timetz"
SELECT ''::»bytea -- type "bytea"
SELECT lag(a, »id) OVER (ORDER BY id) FROM t -- a column in the number that lag() takes
SELECT sum(a) OVER (ORDER BY id ROWS 1 PRECEDING »EXCLUDE TIES) FROM t -- EXCLUDE
SELECT count(*) OVER (ORDER BY ts RANGE BETWEEN CURRENT ROW AND »'1 month' FOLLOWING) FROM u -- FOLLOWING a timestamp by months
SELECT »bit_xor(a) FROM t -- bit_xor()
SELECT to_json(»o) FROM t LEFT JOIN (SELECT a FROM u) o USING (a) -- an outer join may lack
SELECT »json_agg(DISTINCT t) FROM t -- DISTINCT of a whole row
SELECT »stddev(DISTINCT a) FROM t -- DISTINCT in stddev()
SELECT »unnest(string_to_array(unnest(ARRAY[s]), ',')) FROM t -- another's result
SELECT (ARRAY[1, 2, 3])»[2:][1] -- more than one subscript
SELECT (ARRAY[a, 2, 3])»[2:3][1:1] FROM t -- more than one subscript
SELECT (ARRAY['[7]'::jsonb])»[1][0] -- more than one subscript
SELECT »B'01' -- B'...'
SELECT »u&'d\0061ta' -- U&'...'
SELECT 1 FROM t JOIN t u USING (id) »AS j -- an alias after USING
INSERT INTO t (id) VALUES (1) ON CONFLICT (»(id)) DO NOTHING -- an expression as a conflict target
SELECT id »user FROM t -- a keyword as an alias without AS
