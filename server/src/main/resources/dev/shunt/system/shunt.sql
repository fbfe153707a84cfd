-- What Shunt says of itself. The tables' rows come from Facts, and every other system relation is a view over them.
-- A name in quotes holds its schema too.

CREATE TABLE "shunt.relations" (
  oid BIGINT PRIMARY KEY, schema TEXT, name TEXT, kind TEXT, key_oid BIGINT, key_positions TEXT, key_columns TEXT,
  live_name TEXT, schema_oid BIGINT, own_privileges TEXT[]);

-- With the primary keys. Positions and options are as in pg_index.
CREATE TABLE "shunt.indexes" (
  oid BIGINT PRIMARY KEY, schema TEXT, name TEXT, relation BIGINT, is_primary BOOLEAN, key_width INT, positions TEXT,
  options TEXT, columns TEXT[], predicate TEXT, definition TEXT, live_name TEXT, classes TEXT, formulas TEXT);

CREATE TABLE "shunt.columns" (
  relation BIGINT, ordinal INT, name TEXT, base_type TEXT, type_precision INT, type_scale INT, not_null BOOLEAN,
  default_value TEXT, PRIMARY KEY (relation, ordinal));

CREATE TABLE "shunt.grants" (name TEXT, grantee TEXT, privilege TEXT, PRIMARY KEY (name, grantee, privilege));

CREATE TABLE "shunt.definitions" (name TEXT PRIMARY KEY, path TEXT, sql TEXT);

-- A view's query as it was written, and with a schema at each name.
CREATE TABLE "shunt.queries" (name TEXT PRIMARY KEY, query TEXT, qualified_query TEXT, inputs TEXT[]);

-- As in pg_description.
CREATE TABLE "shunt.comments" (object BIGINT, catalog BIGINT, ordinal INT, comment TEXT, PRIMARY KEY (object, catalog, ordinal));

CREATE TABLE "shunt.freshness" (
  name TEXT PRIMARY KEY, state TEXT, commit_point BIGINT, lag_seconds DOUBLE PRECISION, seconds_left DOUBLE PRECISION);

CREATE TABLE "shunt.sizes" (name TEXT PRIMARY KEY, estimated_rows BIGINT, estimated_bytes BIGINT);

CREATE TABLE "shunt.stores" (
  store INT PRIMARY KEY, kind TEXT, views TEXT[], rows BIGINT, bytes BIGINT, heaviest_key TEXT, heaviest_key_rows BIGINT,
  cpu_seconds DOUBLE PRECISION);

CREATE TABLE "shunt.nodes" (
  node INT PRIMARY KEY, host TEXT, address TEXT, standing TEXT, up BOOLEAN, coordinator BOOLEAN, seat BOOLEAN,
  shards_led INT, replicas INT, replicas_behind INT, membership_state TEXT, voter BOOLEAN);

CREATE TABLE "shunt.migrations" (
  id BIGINT PRIMARY KEY, author TEXT, phase TEXT, started_at TIMESTAMP, seconds DOUBLE PRECISION,
  estimated_seconds DOUBLE PRECISION, rows_read BIGINT, rows_written BIGINT, detail TEXT,
  message TEXT, commit TEXT, created BIGINT, changed BIGINT, dropped BIGINT);

CREATE TABLE "shunt.changes" (
  migration BIGINT, name TEXT, action TEXT, class TEXT, reason TEXT, PRIMARY KEY (migration, name));

CREATE MATERIALIZED VIEW "shunt.views" AS
  SELECT name, state, commit_point, lag_seconds, estimated_rows, estimated_bytes
  FROM shunt.freshness LEFT JOIN shunt.sizes USING (name)
  WHERE name IN (SELECT live_name FROM shunt.relations WHERE kind = 'view');

CREATE TABLE "shunt.settings" (name TEXT PRIMARY KEY, value TEXT, initial_value TEXT);

CREATE TABLE "shunt.connections" (
  pid INT PRIMARY KEY, own BOOLEAN, user_name TEXT, application TEXT, connected_at TIMESTAMPTZ, query_start TIMESTAMPTZ,
  state_change TIMESTAMPTZ, state TEXT, query TEXT);
