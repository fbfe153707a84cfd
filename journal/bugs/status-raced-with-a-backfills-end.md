# A node exited as a backfill ended

**How it showed.** In [the promise check](../promise-audit.md), a node exited by itself with `NoSuchElementException` in `BulkBuilder.status`.

**Cause.** `new TreeSet<>(sorted)` takes the set's size, and then that many elements. The set was the keys of a concurrent skip list, from which an epoch removed a backfill meanwhile.

**Fix.** The status is made from the one copy of the running backfills that it already took. No other skip list is copied in that way.
