-- 40f579d.version is this graph as that release planned it: Codec.encodeCompressed of its first GraphVersion.
CREATE TABLE rates (id INT PRIMARY KEY, rate INT NOT NULL);
CREATE TABLE items (id BIGINT PRIMARY KEY, grp INT NOT NULL, pos INT NOT NULL, amount INT NOT NULL);
CREATE TABLE tags (grp INT PRIMARY KEY, tag INT NOT NULL);
CREATE TABLE events (id INT PRIMARY KEY, kind TEXT, at TIMESTAMPTZ NOT NULL, list JSONB, body JSON);
CREATE TABLE staging.tags (grp INT PRIMARY KEY);
CREATE TABLE shops (id INT PRIMARY KEY, region TEXT);

-- Planned as they were.
CREATE MATERIALIZED VIEW plain AS SELECT grp, count(*) FROM items GROUP BY 1;
CREATE MATERIALIZED VIEW ages AS SELECT id, now() - at AS age FROM events;

-- The same rows, with other checks or guards.
CREATE MATERIALIZED VIEW joined AS
  SELECT i.grp, i.amount * coalesce(t.tag, 1) + r.rate AS value
  FROM items i JOIN rates r ON r.id = (i.amount * 3 + i.pos) % 1024 LEFT JOIN tags t ON t.grp = i.grp WHERE i.amount % 7 <> 0;
CREATE MATERIALIZED VIEW joined_sum AS SELECT grp, sum(value) FROM joined GROUP BY 1;
CREATE MATERIALIZED VIEW filtered AS SELECT id, e FROM events, jsonb_array_elements(list) e WHERE kind = 'cart';
CREATE MATERIALIZED VIEW guarded AS
  SELECT grp, CASE WHEN tag > 0 THEN (SELECT sum(10 / amount) FROM items i WHERE i.pos = t.grp) END AS share FROM tags t;

-- Other rows, or NULL for an error.
CREATE MATERIALIZED VIEW other_schema AS
  SELECT count(*) FROM public.tags WHERE EXISTS (SELECT 1 FROM staging.tags WHERE staging.tags.grp = public.tags.grp);
CREATE MATERIALIZED VIEW ordered AS SELECT array_agg(id) FROM (SELECT id FROM rates ORDER BY rate DESC) o;
CREATE MATERIALIZED VIEW by_age AS SELECT array_agg(id) FROM (SELECT id FROM events ORDER BY now() - at) o;
CREATE MATERIALIZED VIEW by_distance AS
  SELECT array_agg(id) FROM (SELECT id FROM events ORDER BY abs(extract(epoch FROM now() - at))) o;
CREATE MATERIALIZED VIEW two_names AS SELECT region AS x, region AS y, count(*) FROM shops GROUP BY x, ROLLUP (y);
CREATE MATERIALIZED VIEW escaped AS SELECT body ->> 'kind' AS kind, count(*) FROM events GROUP BY 1;

-- The same, with no store of its own.
CREATE MATERIALIZED VIEW stateless AS SELECT id, body ->> 'name' AS name FROM events;
