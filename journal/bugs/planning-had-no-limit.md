# Planning had no limit of time or memory

**How it showed.** A chain of 15 views that each compare with an average of the last allocated 3.5 GB. That was garbage: 60 such views were planned in 9 s
in a heap of 300 MB, as rows with many joins are sealed. But one view with 100 correlated subqueries had filled 180 MB of a heap of 200 after a minute, and was not done.

**Cause.** `LayoutSearch` tries each lookup as the last join, and remembers every order that it has tried. Nothing counted that, and nothing could stop it.

**Fix.** `JoinOrder` forgets its candidates once it has chosen, which were over half of the memory. What it still keeps is counted, and the planner asks
`PlanningLimit` whether to go on whenever it makes rows or reasons about terms. `PlanningAllowance` refuses a request at a quarter of the coordinator's heap,
or after a minute of processor time and a quarter of a second for each live view. The count was between 0.8 and 2.4 times the heap that was really in use.
The examples count under 1 MB.

Each plan that is made after a failed rehearsal has the same allowance, which at first it lacked.
Loading a live graph plans nothing. A request that only drops, and the rebuild of views that are set aside, have no limit. The first views of a cluster get an hour, for the sake of restores.

**Tests.** `PlanningAllowanceTest`. On a node of 640 MB with one core, that view had no answer after 100 s, and is now refused after 29 s.

**Cost.** A change that would have been planned in the end can now be refused, and on a slow coordinator sooner. No plan has changed.

**Still open.** The search is as slow as it was (`LongChainTest`). Remembering the prover's answers took the chain of 12 from 1,160 MB to 437 MB, but not its growth, and was not kept.
Proofs are 85% of it, but even with none at all the chain of 12 takes 136 MB where that of 6 takes 14, which is still more than the test allows.
A narrower search would lay out live graphs differently.

## Nor had parsing
An `apply` of 3.5 MB, with a list of 1,750,000 values, killed a coordinator of 1 GB before any planning began. `PlanningAllowance` now counts a request's tokens first, without keeping them,
and refuses more than one for each 400 bytes of heap. That is 1.26 million on such a node, where 1.2 million were seen to pass. A graph that is no larger than the live one is always let in, so views can still be dropped.
The tests are `HostileReadersIT.soIsAHugeGraph` and a case of `PlanningAllowanceTest`. A backup of a larger graph needs larger nodes, and the refusal says so.

## Nor had the graph that edits add up to
**How it showed.** That limit is on one request. Six edits of 200,000 tokens each killed a coordinator of 1 GB, and so did replacing one view of 600,000. A live token kept about 350 bytes of the heap, and one that was replaced again and again 1,200.

**Fix.** `PlanningAllowance.requireRoomToKeep` counts the live tokens once, and those of new definitions four times, with those of running migrations. It refuses more than one for each 600 bytes of heap, which is 840,000 on such a node.
Loading a live graph is never judged. A cluster's first views are spared, so a restore is too, and so are drops, and small edits that leave the graph no longer.

A long literal is one token, so the sixth of some edits with 6 MB each still killed the coordinator. A text now counts as at least a token for each 20 characters.
On such a node that allows 4 MB in one edit, and 17 MB in all.

**Tests.** Five cases of `PlanningAllowanceTest`.

**Cost.** A graph that is over the limit already cannot grow until its nodes have more memory. The figures are those of long lists, and other text may need less.

## Nor had binding
**How it showed.** A `plan` of 12 kB killed a coordinator of 1 GB: 300 columns with `DEFAULT repeat('a', 1900000)`. So did 3,000 views of `SELECT *` over 1,600 columns, and one literal of an array or a JSONB with millions of parts.
With 57 MB of defaults, or 960,000 columns, the graph went live, and the next statement killed the node.

**Fix.** What binding keeps counts against the planning allowance (`BoundSize`): what constants reserve, as they do in a query, 200 bytes for a column, and four times a default. On such a node that allows 30 MB of defaults,
or 630,000 columns; 480,000 were seen to work. Loading a live graph is not judged, and nor is a change that only drops.

A row that is compared with a long list of rows is bound again for each, and a text of megabytes is allowed millions of such terms. Beyond 200,000 terms, each that is bound again now reserves 150 bytes, in statements too.

**Test.** `PlanningAllowanceTest.soIsTheBindingOfConstantsAndStars`.

**Cost.** A graph that is over this limit already can only be cut down. The next section has what that did to backups.

## A backup that could not be restored, and constants that were not summed
**How it showed.** The review of that fix found both. With 34 MB of defaults, `40f579d` ran on nodes of 1 GB and made a backup, which this release refused on such nodes.
The second had seemed harmless, as it was tried with constants of 19 MB, which are never kept. Those of up to 64 kB are. One `apply` with 30,000 of `repeat('...', 2000)` killed a coordinator of 1 GB,
and so did the ninth edit that added 500.

**Cause.** A plan names a constant several times, and the ledger, the worker and the gateway each decoded their own copies. So a default had to count four times, in a restore too.
A view's constants are computed only after binding, and a view that had not changed was not even bound again.

**Fix.**
- A node keeps one copy of each long constant, whoever decodes or computes it (`SharedValues`).
- `BoundView` weighs what a view's constants come to, and they count in every later request, beside the defaults.
- Those of a definition that is being edited count four times, as before. Those that are live or being restored count one and a half times, which allows 80 MB on such a node.
  So what edits add up to is always less than a restore takes. A restore is known by its table `shunt_restoring_...`. Anyone can make one, so its limit is a safe one too.

On a node of 1 GB, `40f579d` made backups with 34 MB of defaults and with 64 MB of views' constants. With 40 MB of defaults it died in the backup. Both backups are now restored, and so is one with 80 MB of defaults in two tables.
The two requests that killed the coordinator are refused.

**Tests.** `PlanningAllowanceTest`: `aRestoreTakesTheDefaultsThatWereLive` and the four after it, `orALongConstant`, and a case of `soIsTheBindingOfConstantsAndStars`.

**Cost.** A constant of over 256 bytes is hashed whenever it is decoded or computed, and a new view's constants are computed once more. An edit with over 30 MB of them is refused.

## A table that could not be read
Trying that fix showed that a node of 3 GB took one table with 80 MB of defaults, and writes to it, but failed every backup. A scan carries the defaults, and a message may have 65 MiB.
The first fix refused to create such a table. A tester of that fix found two more ways:
- A table that got its 68 MB of defaults later was read and backed up, but a restore creates it with them. What a scan carries are the values for rows that lack a column, and a new table has no such row.
  So `BaseTables` now refuses nothing, and leaves those values NULL if they would take over 32 MiB. Earlier backups are mended too.
- Those of dropped columns stay. Nine rounds of adding and dropping 7.6 MB left a table of one column that no query could read. `Slots` now refuses a column with a default if all of them would take over 48 MiB.

**Tests.** `PlanningAllowanceTest.aTableWithMoreDefaultsThanAMessageHolds…` and the one after it.

**Cost.** A table at that limit takes new columns only without a default, which can be set afterwards for new rows. One that an earlier build let grow past 65 MiB is not mended.

## Showing a large plan
A plan of 40,000 tables was not shown in 100 s. The coordinator had answered within 22 s, and `PlanDigest` then searched all tables for each of them. It now keeps them by name.
`OfflinePlanTest.showingAPlanLooksAtEachTableOnlyAFewTimes` fails without that.
