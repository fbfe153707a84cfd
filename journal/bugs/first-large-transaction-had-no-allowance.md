# On an idle cluster, a large transaction had no allowance (L3-2)

**Who found it.** An independent test of [the fix of K26](heavy-write-holds-up-all-views.md) (model-run).

**How it showed.** One `COPY` of 18,000 rows into a chain of 45 costly views ran for up to 28 s, and no view was set aside. Another table's write was unseen for 16 to 22 s. Beside a steady writer the limit held.

**Cause.** An idle coordinator starts an epoch as soon as the ledger has the write, which can be before the log has answered for it. `LagWindow` did not know of the write yet, so the epoch got no limit.

**Fix.** Writes that are on their way to the log count too.

**Test.** `LagWindowTest`, which was not run without the fix.
