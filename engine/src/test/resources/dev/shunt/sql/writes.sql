-- One statement a line. The rows that it writes must equal those that PostgreSQL returns for it.
INSERT INTO u (id) VALUES (20), (21)
INSERT INTO u VALUES (20, 1.5, '3', DEFAULT, 1, DATE '2024-01-01'), (21, DEFAULT, 2, 12, NULL, '2024-02-02 10:00')
INSERT INTO t (n, id) VALUES (1.005, 30), ('7', (SELECT max(id) + 1 FROM t))
INSERT INTO t VALUES (30)
INSERT INTO w (z, k) SELECT n, id FROM t
INSERT INTO t (id, d, a) SELECT id + 20, '2024-05-05', NULL FROM u ORDER BY id LIMIT 2
INSERT INTO e (SELECT k, max(z) FROM w GROUP BY k UNION SELECT 9, 9)
WITH x AS (SELECT id FROM u) INSERT INTO public.e AS target (id) TABLE x
UPDATE t SET a = b, b = a, n = n * 1.111 WHERE f
UPDATE u AS x SET (v, c) = (DEFAULT, x.c + 1) WHERE a IN (SELECT k FROM w)
UPDATE t SET a = (SELECT count(*) FROM u WHERE u.a = t.a) WHERE NOT EXISTS (SELECT 1 FROM w WHERE z = t.id)
UPDATE t x SET s = v FROM u, w WHERE u.id = x.id AND k = u.id AND j = 1
DELETE FROM t
DELETE FROM t x WHERE a NOT IN (SELECT k FROM w) OR b > (SELECT avg(b) FROM t)
DELETE FROM t USING w WHERE k = a
DELETE FROM t WHERE EXISTS (SELECT 1 FROM staging.t WHERE staging.t.id = public.t.id)
UPDATE staging.t SET a = (SELECT sum(a) FROM t WHERE public.t.id = staging.t.id)
