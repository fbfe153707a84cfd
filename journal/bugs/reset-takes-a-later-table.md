# N-C3: after a reset, a table that was added to the source lost its clients' rows

**Found by** an independent test of clients and connectors (model-run), at `b213ac10`.

**How it showed.** A source was reset while it could not run. A table with 100 rows from clients was then added to it, and the first copy deleted those.

**Cause.** `wasReset` was one flag for the source, and outlasted changes of the declaration.

**Fix.** A reset notes the tables that it is for, by name and id. One that leaves the declaration is struck out, and all are if the source is removed.

**Test.** `OnlyCopyTest.aResetDoesNotCountForATableThatIsAddedAfterIt`.

**Cost.** One optional field in a source's JSON.

**The rest.** While a reset source was stopped, clients could still write to its tables, and the reset replaced those rows too. `Feeders` now keeps a table that a reset has given up.
The exception is one without a key that follows only a topic, as deleting its rows is the remedy for a stop there. `OnlyCopyTest.noClientWritesToATableWhoseRowsAResetHasGivenUp` shows it.
