# Grants

## The problem
Any reader saw every table, so no application could be given a view without the tables behind it.

## Where grants live
| Option | For | Against |
|---|---|---|
| In the ledger beside the users, by a live `GRANT` | As in PostgreSQL | A view that gains a column and the revocation that goes with it would be two steps. `plan`, `revert`, dbt and review would not see them |
| As a part of each view | No new kind of definition | A revocation would be an edit of the view, and wait behind its backfill. Schemas have no place |
| **As definitions of their own, in the catalog** | Merge, revert, export, bases and backups work on named definitions, and needed no change | A statement has no name |

The name is all that the statement says: `grant select on a to x`. Naming it by its relation would have made two edits of one list conflict, which is better,
but it would refuse two statements on one relation, and that is what `pg_dump` writes. Members of roles stay with the users, since they differ between clusters.
For the same reason a grantee need not exist; a restore also applies the graph before it has users.

A new grant waits for a migration that drops or alters its relation, or the two could leave a graph that does not load. A revocation waits for none.

## Where the check sits
The first guess was `Snapshot.scan`, through which all rows pass. But a scan names stores, and a view that is computed on read scans its input's store. Names exist only in the bound
statement. The binder is no good either, as bindings are cached while roles change. So `Prepared.bind` takes an `Access`, and authorizes at each run. `COPY FROM` and
`SUBSCRIBE` bind nothing, and ask it themselves.

Which version's grants? By the statement's alone, an open transaction would keep a right for ten minutes. By the live version's alone, a transaction pinned before "drop the
salary, and grant" would read the salary. So both must allow it, and for the same reasons `held` needs both the held and the live version.

## What PostgreSQL's rules do not cover
- A plain `INSERT` overwrites here, so `INSERT` alone would have been a right to update. Without `UPDATE` it now fails on a duplicate key.
- A view's error prints a row of its input. Such errors carry a second text, which `Session.fail` picks for users without `read`.
- `Rows scanned` of a read by key tells whether a row exists that the view leaves out.
- A seed's definition is its rows, so definitions need `SELECT`.
- A changelog keeps the rows of earlier definitions, and a position is easy to make up. So each stamp lists the view's grantees, and the changelog remembers where each began.
  The version of the grant was not enough: the retractions of the swap itself have the new version.
- No security barrier was needed: only conditions that cannot fail are folded into a view's flows.
