# Portals began too late and ended too late

**How it showed.** A tester of the clients compared asyncpg and the raw protocol with PostgreSQL 15.
1. A job opened a cursor, deleted the rows and then fetched them. It got none.
2. A portal outlived `ROLLBACK TO` and `ROLLBACK; BEGIN`: its `INSERT` ran and was committed, or its `RETURNING` gave rows that were undone.
   In an aborted transaction with a savepoint, a portal still gave rows.
3. A second Execute of an `INSERT` answered `INSERT 0 1` again, and wrote nothing.
4. `BEGIN; DELETE FROM t; COMMIT; INSERT INTO t VALUES (1,` committed the `DELETE`, and then gave `42601`.
5. `FETCH 3`, executed with a limit of one row, moved its cursor by one.
6. `SET TRANSACTION READ WRITE` was accepted after a query, and `extra_float_digits = 0` was ignored.
7. The tester suspected, rightly, that a cancel between Describe and Execute was lost.

**Cause.** Bind only stored the parameters, and the session knew nothing of portals. They were dropped at a Sync that found no transaction.
Queries and writes were parsed only as each was bound. Every message forgot any request to cancel.

**Fix.**
1. Bind starts a query. Writes still start at Execute, as in PostgreSQL.
2. `PortalLifetimes` ends a portal with its transaction or savepoint (`34000`), and each use is admitted like a statement (`25P02`).
3. A portal that has failed, or has run a statement without rows, cannot be run again (`55000`). The tag of `RETURNING` counts the rows sent by that Execute.
4. The syntax of every statement of a string is checked before the first runs. Plain ingest is checked by `LiteralWriteBinder`, so it still never meets the general parser.
5. `FetchedRows`: before the next `FETCH`, the rest of the last is skipped, or held if its portal is open.
6. Both are refused (`25001`, `0A000`). So is a change of isolation after a query or under a savepoint, as in PostgreSQL.
7. A request to cancel holds until the client may have waited for a reply (after Sync, Flush or a simple query), or until a `COMMIT` has ended.

**Test.** `PortalTest`. Two of its cases guard what was right before; the others failed.

**Cost.** No format changes. A bound query pins its snapshot until it is read or closed, and an error in starting it answers Bind, not Execute.
All statements of a string but the first are parsed twice. The held rest of a `FETCH` counts as a query's memory.

## The unnamed portal outlived a simple query
The fix's tester found that a bound `INSERT` could still be run after a simple query, which in PostgreSQL takes the place of the unnamed portal and statement.
It now does so here too. `PortalTest.aSimpleQueryEndsTheUnnamedPortal` and `aSimpleQueryEndsTheUnnamedStatement` failed before.

## What is left
That tester compared 886 random scripts and four drivers with PostgreSQL, and saw no wrong row, but for [a prepared time](prepared-time-changed-its-zone.md).
Cursors and the named portals of queries have since been given one set of names, in `DeclaredCursors`. These differences remain, and no fix was tried.
- `MOVE` does not reach the portal of a write with `RETURNING`. `DECLARE` in a string of several statements needs `BEGIN`.
- A `ROLLBACK` that was bound earlier, and an empty statement, are accepted in an aborted transaction. `CLOSE` ends a `FETCH` that was read in part.
