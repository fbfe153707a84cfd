# A join crossed the keys of groups

**How it showed.** A tester of the clients had one view with `GROUP BY origin, dest`, and another with `GROUP BY dest, origin` of the same rows. A join to either could pair
a row's origin with a group's destination, and gave wrong rows with no fault. So it did at `40f579d`.
The rehearsal usually noticed, and had the plan made again. It went live where the rehearsal could not reach the view, as behind a narrow filter or in a first build of over 300 views.

**Cause.** Groups have one identity in whatever order their keys are written, and so one store, which has the order of the first.
But `Blueprint.keyOf` chose an order for each copy anew, and a join took the store to have that. Groups that were already live gave their real order.

**Fix.** The order is chosen once for each identity, and kept over all attempts at a layout.

**Test.** `GroupKeyOrderTest`, which plans without a rehearsal. All its cases failed before.

**Cost.** None.

## Views that were planned so stayed wrong
**How it showed.** The same tester said so, and a node of each earlier build showed it: after an upgrade, the three crossed views of the tester's graph gave the same wrong rows.

**Cause.** An upgrade finds wrong views by their normal forms, and these have the right ones. Their stores have the right labels too, so every later plan kept them.

**Fix.** A coordinator that takes over from an earlier planner looks at each join, by two or more columns, to groups whose keys could have another order (`CrossedJoins`).
- A join that is read directly, or that feeds a store of a first version, is right if it pairs the columns that the same text is laid out with now, with or without guards.
- After the first version, a store's join proves nothing. A later migration can have given the store the right join and left it its rows. Every store that such a join feeds is suspect, retained ones too.
- What is suspect is set aside with all below it, and built again. A join that is read directly has no store, so one of its sides is set aside: an index if it has one, or else the groups.
- A running or held migration that adds a crossed join begins again.
- This happens once (`Crossings`). At level 1 a second `SemanticsNote` says so, as `2bf98133` leaves the first too.

**What we tried first.** We suspected a later version's store only if its join was not the wanted one, or if the text still listed the keys in another order than the store.
Of 1,500 random graphs with up to three edits, as `2bf98133` planned them without a rehearsal, 124 had wrong rows, and that missed 4. In those an edit had put the keys in one order, which is just what a user would try.
The rule above missed none there, nor in 3,000 more graphs of `40f579d` and `1c158207`, and all were right once built again.

**Tests.** `CrossedJoinsTest`, on versions that `2bf98133` planned. `SemanticsTest.butOneWhoseJoinItMayHaveCrossedIsBuiltAgainOnce` and the three after it.

**Costs.** Right views are withheld until they are built again, if they store such a join in a graph that has been changed, or share the side that is set aside.
Of larkspur, parcels and bramble as each earlier build first plans them, that is none. After their changes it is one of larkspur's, `backhaul_opportunities`, which ranks a join of corridors with their reverses.
At level 1 a migration that builds on such a view is rolled back. The first coordinator plans the graph once or twice more, and each epoch at level 1 has some 50 bytes more.
No view is read until that planning ends, once in an upgrade. A tester measured 25 s for 24 views with many joins, on three busy cores. The planner itself took twice as long on that graph as at `2bf98133`.

## A join that an edit removed
This is still open.

**How it showed.** A tester of upgrades gave a view with a crossed `EXISTS` another aggregate, and then removed the `EXISTS`, all under `2bf98133`.
After the upgrade nothing was set aside, and the view was still wrong. So it was with `NOT EXISTS`, with a filtered join, and from `40f579d`.

**Cause.** The first edit gave the store the right join and left it its rows. The second patched a fork of it by that join. `CrossedJoins` suspects only a store that has such a join now.

**What we tried.** We ran two rules over that case, and over the examples with all their changes as `2bf98133` plans them. Neither is in the code.
- *The version alone* has nothing to go by. A fork forgets its origin at the swap, and its label has the identities of a store that was filled afresh. The prior version has the join only until the next edit.
- *Suspect every view that the history reports as forked*, with its readers. That finds the case, but withholds 55 of larkspur's 243 views, 39 of parcels' 64 and 33 of bramble's 49, all of them right.
- *Suspect those only if the text before the fork stored such a join.* That finds the case, and withholds none of the examples. It is the one to build on, but as it stands it is neither complete nor cheap:
  - The history names views, not stores. A later change of metadata hands the store to another name, as a rename did in our trial, and the report says only that one view was dropped and one created.
  - The history has the last 200 migrations and 8 million characters of edits. For anything older the choice is again between missing it and withholding every store.
  - Each text must be put together from the edits and planned, before the first coordinator adopts the graph. One of larkspur's size took nearly 3 s on a busy machine, so a full history could take minutes, and again after a failover in that time.

**The way out.** `shunt verify` names these views. An edit with `--full-refresh` mended one, and so did dropping it with `--retain 0` and adding it again.
`--full-refresh` without an edit does nothing. A plain drop, which the documents used to advise, retains the store, and the view comes back with the same rows.

**Test.** `CrossedJoinsTest.aViewIsRightOrStoppedThoughAnEditHasRemovedItsJoin`, which is expected to fail. It runs the three plans of `2bf98133`.
