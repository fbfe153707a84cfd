# Parameters were read by the column types of an older version (S1)

**Found by** an independent test of clients (model-run).

**How it showed.** A column went from `DATE` to `TIMESTAMP`. For up to a second after `apply`, a new `INSERT` with the untyped parameter `2024-01-01 12:34:56`
was acknowledged, and stored midnight. A query compared the new rows with a value read by the old type. A statement that had been prepared earlier did both for good.

**Cause.** Parse inferred the types from the node's recent catalog, and fixed them. The commit noticed the stale catalog and the statement was bound again, but its values had already been cut.

**Options.**

| Option | |
|---|---|
| Confirm the catalog at each Parse | A round trip for each blind write, and a swap between Parse and Execute still cuts the value |
| Fail when a newer catalog infers other types | Right, but each widening would fail applications that run through it today |
| Keep the text, and read it by the binding that runs | Chosen. An untyped text then means what the same literal would |

**Fix.** `Arguments` keeps untyped texts, and `Prepared` infers their types again for each catalog. A value in binary has the type that its client was told of, which never changes.
That type is now inferred from a confirmed catalog.

**Every use of the recent catalog in a session:**

| Use | What guards it |
|---|---|
| The rows of a blind write | The commit compares the tables' definitions |
| An error in binding, or in reading a parameter | It is tried again with a confirmed catalog. New for parameters |
| An error in a blind write's values, such as `23502` | New: the table is confirmed. If it has changed, a statement on its own runs again, and a transaction gets `40001` |
| A write by key | It compares the catalog with that of its rows |
| A query, a reading write, `COPY` | They bind against a snapshot's catalog |
| The columns that Describe gives | Running the statement fails with `0A000` if they have changed |
| Grants | `LiveGrants` confirms them each second, and before any refusal |

**Cost.** One round trip within the cluster for a statement with undeclared parameters that is described, or gets them in binary; and one for a blind write that fails on a value.

**Test.** `StaleCatalogTest`.
