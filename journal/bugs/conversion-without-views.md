# O3: a conversion hid all tables of a graph without views

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** After a conversion by `b213ac10`, every `SELECT` got `42P01`, and the old files were gone. With only one migration in its history, the conversion never ended.

**Cause.** `Planner.planOver` plans from a stand-in version in which nothing can be read, and whose number is one too low. With no view the plan had no change,
so the stand-in itself was imported. Under the number 0 the ledger took no write to it.

**Fix.**
- `planOver` always gives the planned version.
- A node deletes its old files only after it has read from each table through its own gateway (`ImportedTables`). It does not compare the rows.
- A cluster that was hit gets its tables back by itself: the planner counts an unreadable table as changed, and `Replanning` applies the live text again. That is an ordinary migration, so it works at feature level 4.
- A conversion that is stuck takes `BeginImport` again, with the right version. No migration can run during an import, so this is a rule of the ledger, from level 5 on. It needs all nodes up.

**Tests.** `GraphWithoutViewsTest`. Both repairs were also run on folders of `3e0d3305` that `b213ac10` had converted, on one node and on three; the project has no fixture of those.

**Cost.** One more migration in the history of a cluster that was hit. A hold that overlaps it must end first. `Import.Progress` has a new component.
