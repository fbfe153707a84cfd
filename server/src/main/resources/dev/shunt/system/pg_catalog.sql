-- The part of PostgreSQL's catalogs that psql and the drivers read. An OID is a BIGINT, and an array is its text.

CREATE MATERIALIZED VIEW "pg_catalog.pg_database" AS
  SELECT 1::bigint AS oid, 'shunt' AS datname, 10 AS datdba, 6 AS encoding, 'c' AS datlocprovider,
    false AS datistemplate, true AS datallowconn, -1 AS datconnlimit, 1663 AS dattablespace, 'C' AS datcollate,
    'C' AS datctype, NULL AS daticulocale, NULL AS datacl;

CREATE MATERIALIZED VIEW "pg_catalog.pg_tablespace" AS SELECT 1663::bigint AS oid, 'pg_default' AS spcname;

CREATE MATERIALIZED VIEW "pg_catalog.pg_namespace" AS
  SELECT oid::bigint, nspname, 10 AS nspowner, NULL AS nspacl
  FROM (VALUES (11, 'pg_catalog'), (2200, 'public'), (2201, 'information_schema'), (2202, 'shunt'), (2203, 'held'))
    AS schemas (oid, nspname)
  WHERE nspname = 'public' OR nspname IN (SELECT schema FROM shunt.relations);

-- A table is stored in the order of its primary key, which is as near to an index as there is.
CREATE MATERIALIZED VIEW "pg_catalog.pg_am" AS SELECT 403::bigint AS oid, 'btree' AS amname, 'i' AS amtype;

CREATE MATERIALIZED VIEW "pg_catalog.pg_class" AS
  SELECT r.oid, relname, n.oid AS relnamespace, 0 AS reltype, 0 AS reloftype, 10 AS relowner,
    CASE relkind WHEN 'i' THEN 403 ELSE 0 END AS relam, 0 AS reltablespace, 0 AS relpages, -1::float8 AS reltuples,
    0 AS reltoastrelid, relkind = 'r' AS relhasindex, false AS relisshared, 'p' AS relpersistence, relkind,
    0 AS relchecks, false AS relhasrules, false AS relhastriggers, false AS relhassubclass, false AS relrowsecurity,
    false AS relforcerowsecurity, true AS relispopulated, 'd' AS relreplident, false AS relispartition, NULL AS relacl,
    NULL AS reloptions, NULL AS relpartbound
  FROM (SELECT oid, schema, name, CASE kind WHEN 'table' THEN 'r' WHEN 'view' THEN 'm' ELSE 'v' END FROM shunt.relations
        UNION ALL
        SELECT key_oid, schema, name || '_pkey', 'i' FROM shunt.relations WHERE kind = 'table')
    AS r (oid, schema, relname, relkind)
  JOIN pg_catalog.pg_namespace n ON nspname = schema;

-- SystemCatalog writes "shunt.types" from the descriptors of the types.

CREATE MATERIALIZED VIEW "pg_catalog.pg_type" AS
  SELECT oid::bigint, name AS typname, 11 AS typnamespace, 10 AS typowner, length AS typlen, 'b' AS typtype,
    category AS typcategory, ',' AS typdelim, 0 AS typrelid, element AS typelem, array_type AS typarray,
    CASE category WHEN 'A' THEN 'array_in' ELSE name || 'in' END AS typinput,
    false AS typnotnull, 0 AS typbasetype, -1 AS typtypmod, 0 AS typcollation, NULL AS typdefault, NULL AS typacl
  FROM shunt.types;

CREATE MATERIALIZED VIEW "pg_catalog.pg_attribute" AS
  SELECT relation AS attrelid, c.name AS attname, t.oid::bigint AS atttypid, -1 AS attstattarget, length AS attlen,
    ordinal AS attnum, 0 AS attndims,
    coalesce(header + coalesce(type_precision * 65536 + type_scale, type_precision), -1) AS atttypmod, 'p' AS attstorage,
    '' AS attcompression, not_null AS attnotnull, default_value IS NOT NULL AS atthasdef, '' AS attidentity,
    '' AS attgenerated, false AS attisdropped, true AS attislocal, 0 AS attinhcount, 0 AS attcollation, NULL AS attacl
  FROM (SELECT * FROM shunt.columns
        UNION ALL
        SELECT key_oid, n, c.name, base_type, type_precision, type_scale, false, NULL
        FROM shunt.relations r CROSS JOIN shunt.numbers JOIN shunt.columns c ON relation = r.oid
        WHERE split_part(key_positions, ',', n) = ordinal::text) c
  JOIN shunt.types t ON sql_name = base_type;

CREATE MATERIALIZED VIEW "pg_catalog.pg_attrdef" AS
  SELECT relation AS adrelid, ordinal AS adnum, default_value AS adbin FROM shunt.columns WHERE default_value IS NOT NULL;

CREATE MATERIALIZED VIEW "pg_catalog.pg_index" AS
  SELECT key_oid AS indexrelid, oid AS indrelid, keys AS indnatts, keys AS indnkeyatts, true AS indisunique,
    true AS indisprimary, false AS indisclustered, true AS indisvalid, false AS indisreplident,
    true AS indimmediate, false AS indnullsnotdistinct,
    replace(key_positions, ',', ' ') AS indkey, rtrim(repeat('0 ', keys)) AS indoption,
    NULL AS indexprs, NULL AS indpred
  FROM (SELECT *, length(key_positions) - length(replace(key_positions, ',', '')) + 1 AS keys FROM shunt.relations) r
  WHERE kind = 'table';

CREATE MATERIALIZED VIEW "pg_catalog.pg_constraint" AS
  SELECT key_oid AS oid, name || '_pkey' AS conname, n.oid AS connamespace, 'p' AS contype, false AS condeferrable,
    false AS condeferred, true AS convalidated, r.oid AS conrelid, key_oid AS conindid, 0 AS conparentid, 0 AS confrelid,
    ' ' AS confupdtype, ' ' AS confdeltype, '{' || key_positions || '}' AS conkey, NULL AS confkey
  FROM shunt.relations r JOIN pg_catalog.pg_namespace n ON nspname = schema
  WHERE kind = 'table';

CREATE MATERIALIZED VIEW "pg_catalog.pg_description" AS
  SELECT 0::bigint AS objoid, 0::bigint AS classoid, 0 AS objsubid, '' AS description WHERE false;

CREATE MATERIALIZED VIEW "pg_catalog.pg_collation" AS SELECT 950::bigint AS oid, 'C' AS collname;

CREATE MATERIALIZED VIEW "pg_catalog.pg_settings" (name, setting) AS VALUES
  ('max_index_keys', '32'), ('max_identifier_length', '63'), ('default_transaction_isolation', 'read committed');

CREATE MATERIALIZED VIEW "pg_catalog.pg_tables" AS
  SELECT schema AS schemaname, name AS tablename, 'shunt' AS tableowner FROM shunt.relations WHERE kind = 'table';

CREATE MATERIALIZED VIEW "pg_catalog.pg_matviews" AS
  SELECT schema AS schemaname, r.name AS matviewname, 'shunt' AS matviewowner, true AS ispopulated, sql AS definition
  FROM shunt.relations r LEFT JOIN shunt.definitions d ON d.name = r.name AND schema = 'public'
  WHERE kind = 'view';

-- The places that an array can have, as the longest is a key.
CREATE MATERIALIZED VIEW "shunt.numbers" AS
  WITH eight (n) AS (VALUES (1), (2), (3), (4), (5), (6), (7), (8))
  SELECT n + skipped AS n FROM eight, (VALUES (0), (8), (16), (24)) AS steps (skipped);
