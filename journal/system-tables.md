# pg_catalog is SQL over a few tables, and its dialect is rewritten

**Problem.** `\d name` sends up to eleven queries, and the JDBC driver others. We logged them at PostgreSQL 15. They use arrays,
records, set-returning functions, `regclass` and about twenty functions, none of which a view may use.

**Options, by reasoning.**
- Match the query texts, as we did for the driver's three type lookups. Those texts differ even between its versions 42.7.13 and
  42.7.15, and users' own queries would not work.
- Add arrays and OID types to the binder and evaluator. The planner and prover would have to know or refuse each.
- **Chosen:** eight tables are filled in Java, and the catalogs are views over them in ordinary SQL. A query that names one is
  first rewritten construct by construct, and each function stands for a piece of SQL. No other query is touched.

Most of the exotic syntax turned out to be in queries about what Shunt never has: policies, publications, inheritance. A SELECT
that inner-joins such a catalog has no rows, so it is replaced whole, and those catalogs need no columns.

**The price.** The rewriting sees brackets and not types, so it serves the catalogs' arrays and not arrays in general. Errors in
a rewritten query have no position. OIDs are hashes of 31 bits, so among 1,000 names two collide about once in 4,000 graphs.

**Evidence.** `SystemTablesIT` compares psql's output and the driver's answers with PostgreSQL's. By hand, driver 42.7.13 gave the
same tables, columns and keys as 42.7.15.

## Sixteen clients
Eight of sixteen common clients worked. We logged the 200 distinct statements that they send to PostgreSQL, and replayed them.
Most of the failures were again about what Shunt lacks, so the rule for empty catalogs grew to 39 names and to foreign keys.

`set_config` and `pg_cancel_backend` do something. As scalar functions they could be folded while binding, or run before a filter,
which would cancel the wrong connections. So the query computes only their arguments, and they are done as rows leave it.

SQL gained real arrays at the same time. The catalogs still use text for theirs, and guess from a column's name whether the
elements are numbers. Declaring those columns as arrays would remove most of the rewriting, but PostgreSQL's `int2vector` starts
at 0 and prints without braces, which drivers rely on. That [gave wrong answers](bugs/catalog-dialect.md), and now only vectors are texts.

## Reflection and comments
SQLAlchemy 2, pandas, drizzle-kit and `pg_dump --schema-only` all failed. We logged what each sends to PostgreSQL, added the catalogs that were
missing, and now compare the real programs' output on both (`ReflectionIT`). No query is matched by its text.

- **One line of the parser** stopped SQLAlchemy: it took `pg_catalog.pg_class.relname` for a call.
- **Shunt's own schemas** were dumped as if they were the user's. PostgreSQL's way to say otherwise is an extension with a built-in OID, so they are its members.
- **A stand-in for an empty catalog had columns of text**, so a join by its OID failed. Columns that are named as OIDs are now `BIGINT`.
- **`pg_rewrite` stays empty.** With rules in it, `pg_dump --data-only` would need a real `WITH RECURSIVE`. So views depend on their inputs directly, which
  orders their definitions but not their `REFRESH`.
- **Comments are read from the live text,** and so need no new format. They are not definitions, as grants are: the ledger replays edits by cutting files into
  definitions, and two releases would then cut differently. At first they were not merged either. An independent test (model-run) found that any apply then undid a
  colleague's comment, and that `revert` went on to the migration before. Now each is an edit by its subject, which is laid over the files after the others (`CommentEdits`).

The dialect still guesses from names whether a `regclass` is a name or an OID. A real type for it would end that.
