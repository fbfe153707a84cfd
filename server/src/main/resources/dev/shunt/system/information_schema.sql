-- PostgreSQL leaves materialized views out of these. Here they are most of what there is, so they count as views.

CREATE MATERIALIZED VIEW "information_schema.schemata" AS
  SELECT 'shunt' AS catalog_name, nspname AS schema_name, 'shunt' AS schema_owner FROM pg_catalog.pg_namespace;

CREATE MATERIALIZED VIEW "information_schema.tables" AS
  SELECT 'shunt' AS table_catalog, schema AS table_schema, name AS table_name,
    CASE kind WHEN 'table' THEN 'BASE TABLE' ELSE 'VIEW' END AS table_type,
    CASE WHEN kind = 'table' THEN 'YES' ELSE 'NO' END AS is_insertable_into
  FROM shunt.relations;

CREATE MATERIALIZED VIEW "information_schema.views" AS
  SELECT 'shunt' AS table_catalog, schemaname AS table_schema, matviewname AS table_name, definition AS view_definition
  FROM pg_catalog.pg_matviews;

CREATE MATERIALIZED VIEW "information_schema.columns" AS
  SELECT 'shunt' AS table_catalog, schema AS table_schema, r.name AS table_name, c.name AS column_name,
    ordinal AS ordinal_position, default_value AS column_default,
    CASE WHEN not_null THEN 'NO' ELSE 'YES' END AS is_nullable, CASE category WHEN 'A' THEN 'ARRAY' ELSE base_type END AS data_type,
    CASE category WHEN 'S' THEN type_precision END AS character_maximum_length,
    CASE WHEN t.name = 'numeric' THEN type_precision WHEN t.name = 'float8' THEN 53 WHEN t.name = 'float4' THEN 24
      WHEN category = 'N' THEN 8 * length END
      AS numeric_precision,
    CASE WHEN t.name = 'numeric' THEN 10 WHEN category = 'N' THEN 2 END AS numeric_precision_radix,
    CASE WHEN t.name IN ('int2', 'int4', 'int8') THEN 0 ELSE type_scale END AS numeric_scale,
    CASE WHEN t.name = 'date' THEN 0 WHEN category IN ('D', 'T') THEN coalesce(type_precision, 6) END AS datetime_precision,
    'shunt' AS udt_catalog, 'pg_catalog' AS udt_schema, t.name AS udt_name, 'NO' AS is_identity, 'NEVER' AS is_generated,
    NULL AS identity_generation, NULL AS identity_start, NULL AS identity_increment, NULL AS identity_maximum,
    NULL AS identity_minimum, 'NO' AS identity_cycle, NULL AS generation_expression, NULL AS collation_name, NULL AS character_set_name
  FROM shunt.relations r JOIN shunt.columns c ON relation = r.oid JOIN shunt.types t ON sql_name = base_type;

CREATE MATERIALIZED VIEW "information_schema.table_constraints" AS
  SELECT 'shunt' AS constraint_catalog, schema AS constraint_schema, name || '_pkey' AS constraint_name,
    'shunt' AS table_catalog, schema AS table_schema, name AS table_name, 'PRIMARY KEY' AS constraint_type
  FROM shunt.relations WHERE key_oid IS NOT NULL;

CREATE MATERIALIZED VIEW "information_schema.key_column_usage" AS
  SELECT 'shunt' AS constraint_catalog, schema AS constraint_schema, r.name || '_pkey' AS constraint_name,
    'shunt' AS table_catalog, schema AS table_schema, r.name AS table_name, c.name AS column_name, n AS ordinal_position
  FROM shunt.relations r CROSS JOIN shunt.numbers JOIN shunt.columns c ON relation = r.oid
  WHERE kind = 'table' AND split_part(key_positions, ',', n) = ordinal::text;

CREATE MATERIALIZED VIEW "information_schema.constraint_column_usage" AS
  SELECT table_catalog, table_schema, table_name, column_name, constraint_catalog, constraint_schema, constraint_name
  FROM information_schema.key_column_usage;
