# Filters, formulas and a view's last join are computed on read

**Problem.** `CREATE MATERIALIZED VIEW` suggests a stored copy of every view. Then every edit writes rows: a new formula
on a view of a billion rows rewrites all of them, and so does each view below that passes the column on. Storing
everything is also dear while nothing is edited. On Larkspur one second of traffic
[alters 930,000 rows of its views](write-amplification.md).

**Options.** Only the second was built, so this compares measurements of one design with reasoning about the others.

| | An edit | A write | A read |
|---|---|---|---|
| Store every view | Rewrites the view and those below it | Writes a row in each view that it reaches | One scan |
| Store only what cannot be computed from one row or one key: tables, groups, rankings and the inputs of joins | A formula, a rename or a split touches no row | Writes only to those | Runs the filters, the formulas and the last join |
| Store nothing until it is read, and evict it later, as Noria does | Touches no row | Cheapest | A miss computes a whole subgraph, at a cost that nobody can tell beforehand |

**Choice.** The second. Five of Larkspur's 14 changes and three of the 12 of `parcels` then touch no row. Larkspur's
change 03, a rename, would otherwise have up to 87 views computed again.

**Price.**
- Part of a quick change's cost has moved to its readers. A comparison with a system that stores its results must say so,
  and `shunt bench` times a read of each edited view straight after its swap.
- A formula that can fail, such as a division, must fail the view and not whichever query meets the row. So it needs a stored
  check, and adding it is not free. [Date functions](expressions-match-postgres.md) were limited in range to avoid that.
- A view that ends in a join is laid out by the join's key, so [a lookup by another key](lookups-in-join-views.md) takes a
  round trip for each join.
