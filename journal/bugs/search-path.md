# W15: search_path was accepted and ignored

**How it showed.** With `search_path = staging`, `DELETE FROM orders` emptied `public.orders`.

**Cause.** Nothing read the setting, which had been harmless until there were schemas.

**Fix.** The three ways to a table (the binder, the quick binder of literal writes, and `COPY`) ask `Schema.resolve` for a bare name, and a
session answers by its `SearchPath`. A prepared statement is bound again when the path changes. `current_schema` follows it too. A graph's files are not affected.

`current_schemas` and a name that is cast to `regclass` are bound as constants by the same path. `pg_table_is_visible`, `to_regclass` and the
printing of a `regclass` are written over `current_schemas`.

**Test.** `SearchPathTest`.

**Cost.** A client whose path lacks `public` no longer finds that schema's tables by bare names, as in PostgreSQL. A new table can hide one in a later
schema of the path, so each write to such a table asks for the current catalog. That waits for the connection's last write to be published: for ingest,
put the table's schema first. At first a path that began with `public` was exempt, and a `DELETE` just after a migration went to the hidden table.
