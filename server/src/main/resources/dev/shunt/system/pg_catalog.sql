-- The part of PostgreSQL's catalogs that psql and the drivers read. An OID is a BIGINT, and a vector is its text.

CREATE MATERIALIZED VIEW "pg_catalog.pg_database" AS
  SELECT 1::bigint AS oid, 'shunt' AS datname, 10 AS datdba, 6 AS encoding, 'c' AS datlocprovider,
    false AS datistemplate, true AS datallowconn, -1 AS datconnlimit, 1663 AS dattablespace, 'C' AS datcollate,
    'C' AS datctype, NULL AS daticulocale, NULL AS datcollversion, NULL::text[] AS datacl;

CREATE MATERIALIZED VIEW "pg_catalog.pg_tablespace" AS SELECT 1663::bigint AS oid, 'pg_default' AS spcname;

CREATE MATERIALIZED VIEW "pg_catalog.pg_namespace" AS
  SELECT oid::bigint, nspname, 10 AS nspowner, NULL::text[] AS nspacl, 2615 AS tableoid
  FROM (VALUES (11, 'pg_catalog'), (2200, 'public'), (2201, 'information_schema'), (2202, 'shunt'), (2203, 'held'))
    AS schemas (oid, nspname)
  WHERE nspname = 'public' OR nspname IN (SELECT schema FROM shunt.relations)
  UNION
  SELECT schema_oid, schema, 10, NULL, 2615 FROM shunt.relations WHERE live_name <> name AND schema <> 'public';

-- A table is stored in the order of its primary key, so that is listed as an index.
CREATE MATERIALIZED VIEW "pg_catalog.pg_am" AS SELECT 403::bigint AS oid, 'btree' AS amname, 'i' AS amtype,
  'bthandler' AS amhandler, 2601 AS tableoid;

CREATE MATERIALIZED VIEW "pg_catalog.pg_class" AS
  SELECT r.oid, relname, n.oid AS relnamespace, 0 AS reltype, 0 AS reloftype, 10 AS relowner,
    CASE relkind WHEN 'i' THEN 403 ELSE 0 END AS relam, 0 AS reltablespace, 0 AS relpages, -1::float8 AS reltuples,
    0 AS relallvisible, 0 AS reltoastrelid, has_key AS relhasindex, false AS relisshared, 'p' AS relpersistence, relkind,
    0 AS relchecks, false AS relhasrules, false AS relhastriggers, false AS relhassubclass, false AS relrowsecurity,
    false AS relforcerowsecurity, true AS relispopulated, 'd' AS relreplident, false AS relispartition, NULL::text[] AS relacl,
    NULL::text[] AS reloptions, NULL AS relpartbound, 0 AS relfrozenxid, 0 AS relminmxid, 0 AS relfilenode, 1259 AS tableoid
  FROM (SELECT oid, schema, name, CASE kind WHEN 'table' THEN 'r' WHEN 'view' THEN 'm' ELSE 'v' END,
          oid IN (SELECT relation FROM shunt.indexes)
        FROM shunt.relations
        UNION ALL
        SELECT oid, schema, name, 'i', false FROM shunt.indexes)
    AS r (oid, schema, relname, relkind, has_key)
  JOIN pg_catalog.pg_namespace n ON nspname = schema;

-- SystemCatalog writes "shunt.types" from the descriptors of the types.

CREATE MATERIALIZED VIEW "pg_catalog.pg_type" AS
  SELECT oid::bigint, name AS typname, 11 AS typnamespace, 10 AS typowner, length AS typlen, 'b' AS typtype,
    category AS typcategory, ',' AS typdelim, 0 AS typrelid, element AS typelem, array_type AS typarray,
    CASE category WHEN 'A' THEN 'array_in' ELSE name || 'in' END AS typinput,
    false AS typnotnull, 0 AS typbasetype, -1 AS typtypmod, 0 AS typcollation, NULL AS typdefault, NULL::text[] AS typacl,
    true AS typisdefined, 'p' AS typstorage, 'i' AS typalign, length > 0 AS typbyval, 0 AS typndims, 1247 AS tableoid
  FROM shunt.types;

CREATE MATERIALIZED VIEW "pg_catalog.pg_attribute" AS
  SELECT relation AS attrelid, c.name AS attname, t.oid::bigint AS atttypid, -1 AS attstattarget, length AS attlen,
    ordinal AS attnum, (category = 'A' AND relation IN (SELECT oid FROM shunt.relations WHERE kind = 'table'))::int AS attndims,
    coalesce(header + coalesce(type_precision * 65536 + type_scale, type_precision), -1) AS atttypmod, 'p' AS attstorage,
    '' AS attcompression, not_null AS attnotnull, default_value IS NOT NULL AS atthasdef, '' AS attidentity,
    '' AS attgenerated, false AS attisdropped, true AS attislocal, 0 AS attinhcount, 0 AS attcollation, NULL::text[] AS attacl,
    'i' AS attalign, NULL::text[] AS attoptions, NULL::text[] AS attfdwoptions, false AS atthasmissing, NULL AS attmissingval
  FROM (SELECT * FROM shunt.columns
        UNION ALL
        SELECT i.oid, n, c.name, base_type, type_precision, type_scale, false, NULL
        FROM shunt.indexes i CROSS JOIN shunt.numbers JOIN shunt.columns c USING (relation)
        WHERE split_part(positions, ' ', n) = ordinal::text) c
  JOIN shunt.types t ON sql_name = base_type;

CREATE MATERIALIZED VIEW "pg_catalog.pg_attrdef" AS
  SELECT relation + ordinal AS oid, relation AS adrelid, ordinal AS adnum, default_value AS adbin, 2604 AS tableoid
  FROM shunt.columns WHERE default_value IS NOT NULL;

CREATE MATERIALIZED VIEW "pg_catalog.pg_index" AS
  SELECT oid AS indexrelid, relation AS indrelid, cardinality(columns) AS indnatts, key_width AS indnkeyatts,
    is_primary AS indisunique, is_primary AS indisprimary, false AS indisclustered, true AS indisvalid, false AS indisreplident,
    true AS indimmediate, false AS indnullsnotdistinct, positions AS indkey, options AS indoption,
    classes AS indclass, formulas AS indexprs, predicate AS indpred, true AS indisready, true AS indislive, false AS indisexclusion
  FROM shunt.indexes;

CREATE MATERIALIZED VIEW "pg_catalog.pg_opclass" AS
  SELECT 10000::bigint + id AS oid, 403 AS opcmethod, name || '_ops' AS opcname, 11 AS opcnamespace, 10 AS opcowner,
    type AS opcintype, true AS opcdefault, 2616 AS tableoid
  FROM (SELECT oid, oid, name FROM shunt.types WHERE category <> 'A' AND name NOT IN ('json', 'varchar')
        UNION ALL VALUES (0, 2277, 'array')) AS classes (id, type, name);

CREATE MATERIALIZED VIEW "pg_catalog.pg_stat_user_indexes" AS
  SELECT relation AS relid, i.oid AS indexrelid, i.schema AS schemaname, r.name AS relname, i.name AS indexrelname,
    NULL::bigint AS idx_scan, NULL::bigint AS idx_tup_read, NULL::bigint AS idx_tup_fetch
  FROM shunt.indexes i JOIN shunt.relations r ON r.oid = relation;

CREATE MATERIALIZED VIEW "pg_catalog.pg_indexes" AS
  SELECT i.schema AS schemaname, r.name AS tablename, i.name AS indexname, NULL AS tablespace, definition AS indexdef
  FROM shunt.indexes i JOIN shunt.relations r ON r.oid = relation;

CREATE MATERIALIZED VIEW "pg_catalog.pg_constraint" AS
  SELECT key_oid AS oid, name || '_pkey' AS conname, n.oid AS connamespace, 'p' AS contype, false AS condeferrable,
    false AS condeferred, true AS convalidated, r.oid AS conrelid, key_oid AS conindid, 0 AS conparentid, 0 AS confrelid,
    ' ' AS confupdtype, ' ' AS confdeltype, string_to_array(key_positions, ',')::smallint[] AS conkey, NULL::smallint[] AS confkey,
    ' ' AS confmatchtype, true AS conislocal, 0 AS coninhcount, true AS connoinherit, 0 AS contypid, 2606 AS tableoid
  FROM shunt.relations r JOIN pg_catalog.pg_namespace n ON nspname = schema
  WHERE key_oid IS NOT NULL;

CREATE MATERIALIZED VIEW "pg_catalog.pg_description" AS
  SELECT object AS objoid, catalog AS classoid, ordinal AS objsubid, comment AS description FROM shunt.comments;

CREATE MATERIALIZED VIEW "pg_catalog.pg_collation" AS SELECT 950::bigint AS oid, 'C' AS collname,
  11 AS collnamespace, 10 AS collowner, -1 AS collencoding, 'C' AS collcollate, 'C' AS collctype, 3456 AS tableoid;

CREATE MATERIALIZED VIEW "pg_catalog.pg_settings" AS
  SELECT name, value AS setting, NULL AS unit, 'string' AS vartype, 'user' AS context, initial_value AS reset_val
  FROM shunt.settings;

CREATE MATERIALIZED VIEW "pg_catalog.pg_stat_activity" AS
  SELECT 1::bigint AS datid, 'shunt' AS datname, pid, user_name AS usename, application AS application_name,
    NULL AS client_addr, connected_at AS backend_start, query_start, state_change, NULL AS wait_event_type,
    NULL AS wait_event, state, query, 'client backend' AS backend_type
  FROM shunt.connections;

-- Only the owner of everything. SHOW USERS lists the users, to those who may see them.
CREATE MATERIALIZED VIEW "pg_catalog.pg_roles" AS
  SELECT 10::bigint AS oid, 'shunt' AS rolname, true AS rolsuper, true AS rolinherit, true AS rolcreaterole,
    false AS rolcreatedb, true AS rolcanlogin, false AS rolreplication, -1 AS rolconnlimit,
    NULL::timestamptz AS rolvaliduntil, false AS rolbypassrls, NULL::text[] AS rolconfig;

CREATE MATERIALIZED VIEW "pg_catalog.pg_user" AS
  SELECT rolname AS usename, oid AS usesysid, rolcreatedb AS usecreatedb, rolsuper AS usesuper, rolreplication AS userepl,
    rolbypassrls AS usebypassrls, '********' AS passwd, rolvaliduntil AS valuntil, rolconfig AS useconfig
  FROM pg_catalog.pg_roles;

CREATE MATERIALIZED VIEW "pg_catalog.pg_stat_user_tables" AS
  SELECT oid AS relid, schema AS schemaname, name AS relname, estimated_rows AS n_live_tup
  FROM shunt.relations LEFT JOIN (SELECT name AS live_name, estimated_rows, estimated_bytes FROM shunt.sizes) s USING (live_name)
  WHERE kind IN ('table', 'view');

CREATE MATERIALIZED VIEW "pg_catalog.pg_statio_all_tables" AS
  SELECT oid AS relid, schema AS schemaname, name AS relname FROM shunt.relations WHERE kind IN ('table', 'view');

CREATE MATERIALIZED VIEW "pg_catalog.pg_views" AS
  SELECT schema AS schemaname, name AS viewname, 'shunt' AS viewowner, NULL AS definition FROM shunt.relations WHERE kind = 'system';

-- The schemas shunt and held belong to a built-in extension, so that pg_dump leaves them out.
CREATE MATERIALIZED VIEW "pg_catalog.pg_extension" AS
  SELECT 2204::bigint AS oid, 'shunt' AS extname, 10 AS extowner, 11 AS extnamespace, false AS extrelocatable,
    '1.0' AS extversion, NULL::bigint[] AS extconfig, NULL::text[] AS extcondition, 3079 AS tableoid;

-- There are no rules, so a view itself depends on what it reads. One that groups may rely on their primary keys too.
CREATE MATERIALIZED VIEW "pg_catalog.pg_depend" AS
  SELECT classid::bigint, objid, 0 AS objsubid, refclassid::bigint, refobjid::bigint, 0 AS refobjsubid, deptype
  FROM (SELECT 2615, oid, 3079, 2204, 'e' FROM pg_catalog.pg_namespace WHERE nspname IN ('shunt', 'held')
        UNION ALL
        SELECT 1259, oid, 3079, 2204, 'e' FROM shunt.relations WHERE schema IN ('shunt', 'held')
        UNION ALL
        SELECT 1259, reader.oid, catalog, CASE catalog WHEN 1259 THEN source.oid ELSE source.key_oid END, 'n'
        FROM shunt.queries q CROSS JOIN unnest(inputs) AS input CROSS JOIN (VALUES (1259), (2606)) AS catalogs (catalog)
        JOIN shunt.relations reader ON reader.live_name = q.name JOIN shunt.relations source ON source.live_name = input
        WHERE catalog = 1259 OR (source.key_oid IS NOT NULL AND query ILIKE '%group%'))
    AS dependencies (classid, objid, refclassid, refobjid, deptype);

-- Catalogs of what Shunt does not have. These need columns, as clients read them through outer joins. EmptyCatalogs has the rest.
CREATE MATERIALIZED VIEW "pg_catalog.pg_enum" AS
  SELECT 0::bigint AS oid, 0::bigint AS enumtypid, 0::real AS enumsortorder, '' AS enumlabel WHERE false;

CREATE MATERIALIZED VIEW "pg_catalog.pg_inherits" AS SELECT 0::bigint AS inhrelid, 0::bigint AS inhparent, 0 AS inhseqno WHERE false;

CREATE MATERIALIZED VIEW "pg_catalog.pg_range" AS
  SELECT 0::bigint AS rngtypid, 0::bigint AS rngsubtype, 0::bigint AS rngmultitypid WHERE false;

CREATE MATERIALIZED VIEW "pg_catalog.pg_shdescription" AS SELECT 0::bigint AS objoid, 0::bigint AS classoid, '' AS description WHERE false;

CREATE MATERIALIZED VIEW "pg_catalog.pg_subscription" AS SELECT 0::bigint AS oid, 0::bigint AS subdbid WHERE false;

CREATE MATERIALIZED VIEW "pg_catalog.pg_tables" AS
  SELECT schema AS schemaname, name AS tablename, 'shunt' AS tableowner FROM shunt.relations WHERE kind = 'table';

CREATE MATERIALIZED VIEW "pg_catalog.pg_matviews" AS
  SELECT schema AS schemaname, r.name AS matviewname, 'shunt' AS matviewowner, true AS ispopulated, query AS definition
  FROM shunt.relations r LEFT JOIN shunt.queries d ON d.name = live_name
  WHERE kind = 'view';

-- The places that an array can have, as the longest is a key.
CREATE MATERIALIZED VIEW "shunt.numbers" AS
  WITH eight (n) AS (VALUES (1), (2), (3), (4), (5), (6), (7), (8))
  SELECT n + skipped AS n FROM eight, (VALUES (0), (8), (16), (24)) AS steps (skipped);

-- The common words that must be quoted to be names.
CREATE MATERIALIZED VIEW "shunt.keywords" (word) AS VALUES
  ('all'), ('and'), ('any'), ('array'), ('as'), ('asc'), ('both'), ('case'), ('cast'), ('check'), ('collate'),
  ('column'), ('constraint'), ('create'), ('cross'), ('default'), ('desc'), ('distinct'), ('do'), ('else'), ('end'), ('except'),
  ('false'), ('fetch'), ('for'), ('foreign'), ('from'), ('full'), ('grant'), ('group'), ('having'), ('in'), ('inner'),
  ('intersect'), ('into'), ('is'), ('join'), ('lateral'), ('leading'), ('left'), ('like'), ('limit'), ('natural'), ('not'),
  ('null'), ('offset'), ('on'), ('only'), ('or'), ('order'), ('outer'), ('primary'), ('references'), ('returning'), ('right'),
  ('select'), ('some'), ('table'), ('then'), ('time'), ('timestamp'), ('to'), ('trailing'), ('true'), ('union'), ('unique'),
  ('user'), ('using'), ('values'), ('when'), ('where'), ('window'), ('with');
