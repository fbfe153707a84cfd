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
