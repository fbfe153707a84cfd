# An overwhelmed view gave 55000 beside any large load or rebuild (H3, K45)

**Who found it.** An independent test (model-run).

**How it showed.** A write overwhelmed a self-join while a large `COPY` of an unrelated table was applied. Every read of the view failed with `55000` for 9 to 28 s, where it should have had its old rows and a warning.

**Cause.** Views could stand still only at the frontier. During a large load that lies before the load, and reads have passed it. A running rebuild forbade a freeze too, whatever it stopped.

**Fix.** `FreezePoint` is the last point that reads have seen, with the stores that are not as of it.

| The views | What they do |
|---|---|
| Neither the load nor the rebuild reaches them | They fall behind at that point, and catch up as ever |
| The load reaches them | Their images are forks of the twins, so they answer without the load. They are built again once it has ended |
| The rebuild reaches them | `55000`, as before |

A store's twin goes when the store is set aside, in a replay too. So images of twins can be taken only by shards that stand at the point, after an abort.
If a generation starts before a checkpoint has them, the ledger drops that freeze. Keeping the twins for a replay would break their rule that none returns.

An epoch with a part of a load also had no [allowance](../one-deadline.md), so a heavy write in it was bound only by steps and bytes. It now has 7 s.

**Tests.** `BehindBesideOthersTest`. In the storm of heavy writes among a load's parts, 19 of 45 seeds read a view by images of twins.

**Cost.** `Freeze` has a new field, from feature level 7 on. Below that the old rule holds. A part that takes over 7 s now sets its views aside.

**Still open.** `55000` after a failover in the seconds before that checkpoint (`andItAnswersMeanwhile`), for a view that a rebuild uses, and after a checkpoint in the middle of the heavy transaction.
All shards still go back to a checkpoint if the write ends a large load, fails a backfill, or hits live state that a migration builds on (K49, `noShardGoesBackThoughAMigrationBuildsOnTheView`).
That needs rounds for hidden state, which were not tried.
