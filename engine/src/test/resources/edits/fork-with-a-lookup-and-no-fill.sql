--: apply
CREATE TABLE t (id BIGINT PRIMARY KEY, parent BIGINT, small SMALLINT, n BIGINT NOT NULL, price NUMERIC(12, 2) NOT NULL);
CREATE MATERIALIZED VIEW one AS
  SELECT a.price, a.parent AS k, a.id, min(b.small) AS smallest, count(*) FILTER (WHERE a.n - b.parent IS NOT DISTINCT FROM 4) AS fours
  FROM t a FULL JOIN t b ON a.parent = b.id WHERE a.n >= 1 AND a.n < 2 GROUP BY a.parent, a.price, a.id;
CREATE MATERIALIZED VIEW other AS
  SELECT a.price, a.parent AS k, a.id, min(b.small) AS smallest, count(*) FILTER (WHERE a.n - b.parent IS NOT DISTINCT FROM 4) AS fours
  FROM t a FULL JOIN t b ON a.parent = b.id WHERE a.n >= 1 AND a.n < 2 GROUP BY a.parent, a.price, a.id;
--: write
INSERT INTO t VALUES (1, 2, 1, 1, 1), (2, -3, 2, 1, 2), (3, NULL, 3, 5, 3);
--: apply
CREATE MATERIALIZED VIEW one AS
  SELECT a.price, a.parent AS k, a.id, min(b.small) AS smallest, count(*) FILTER (WHERE a.n - b.parent IS NOT DISTINCT FROM 4) AS fours
  FROM t a FULL JOIN t b ON a.parent = b.id WHERE a.n >= 1 AND a.n < 2 GROUP BY a.parent, a.price, a.id;
CREATE MATERIALIZED VIEW other AS
  SELECT a.price, a.parent % 2 AS k, a.id, min(b.small) AS smallest, count(*) FILTER (WHERE a.n - b.parent IS NOT DISTINCT FROM 4) AS fours
  FROM t a LEFT JOIN t b ON a.parent = b.id WHERE a.n >= 1 AND a.n < 2 GROUP BY a.price, a.id, a.parent % 2;
--: write
UPDATE t SET parent = 1 WHERE id = 2;
