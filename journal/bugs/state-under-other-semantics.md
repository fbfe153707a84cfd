# K4: state was retracted under other rules than built it

**How it showed.** A view grouped by a day in `Asia/Almaty`. After a Java update had moved that zone, deletes left groups with a
count of -1, and the view was called fresh. An upgrade that mends a function, or the way in which some text is planned, did the same:
the folder in `cli/src/test/folders` has six such views.

**Cause.** A row is retracted by computing it again, and nothing said under which rules a store had been computed.

**Fix.** `Semantics` is a release's version of its functions and plans, with a hash of the rules of each zone. `SemanticsKeeper` compares
them before any generation starts:

- The ledger has those that built the stores. A coordinator with others sets aside each store that uses anything in which they
  differ, with no freeze, and then records its own. The cluster builds those views again from their text. A running migration that
  builds on such a store begins again once the nodes agree. At level 1 it is rolled back, as the log has no step for that.
- It also plans the live text again. A view that may now have other rows loses its own stores, and so does
  every store with a `CHAR` column that a patch may have touched (S2). Others that differ are replaced by a migration of the cluster's.
- Each node says its own. While a shard's leader differs from the coordinator, the stores that use the difference stay set aside.
- A coordinator of the last release asks nobody. A newer node that was not asked blames those stores in its first epoch, so that the
  old coordinator sets them aside.

A check that such a rebuild adds is no obstacle to it: the view then fails on read, as its SQL does.

We first thought of a stamp on each store, which would have spared clusters at level 1 the cost below. The last release could not have read it.

A new cluster now takes its feature level from the founders that answer, and its first migration waits for that. Before, one founder
that was down, or a quick `apply`, left it at level 1 until somebody ran `upgrade --finish`.

**Tests.** `OldFolderIT`, `SemanticsTest`, `SemanticChangesTest`, and with `-Dupgrade.from` one more in `UpgradeIT`.

**Costs.**
- Format: `Step.AdoptSemantics`, a component of the ledger's snapshot and one endpoint, at feature level 2.
- Those views cannot be read from the first mixed generation until they have been built again. While nodes differ over some view, no
  view that is set aside is built again.
- More is built again than has to be: any view with a regular expression, `to_date`, a cast from text to a time, a decimal or JSON, a
  region's zone, or a product of decimals if some table has a `NUMERIC` without a scale.
- Until `upgrade --finish`, each new coordinator plans the graph once before its first generation.
- A node reads all zones when it starts.

**Not covered.** If *all* nodes go back to the last release at once, it does not know what was built since.

## Right views were set aside, and their migrations rolled back
**How it showed.** In `promises/run ./shunt upgrade`, a join of integers could not be read for 14 s, and its admitted migration was rolled back.
Planned by 40f579d, seven of larkspur's views would have gone the same way. And a failover just after an upgrade left a view in its old form for good.

**Cause.** Any store that the new plan lacked was set aside. Here that was a check, as a join's key is now watched over one side's rows.
The replacement was tried once, and only the coordinator's memory said that it was due.

**Fix.**
- `OutdatedViews` proves a view's rows right if it has the normal form that this release gives its text, with or without the guards against
  failures. Such a view stays live, its migration goes on, and other edits leave it alone (`SettledViews`). One that gains a check of JSON, or uses the time and gains any, has no such proof,
  nor have its readers (`UncheckedViews`): 40f579d took those failures for NULL. At first only JSON counted, and a reader kept its input from being stopped.
  So `LEFT JOIN ... ON id = code::int AND due + grace < current_date` went on hiding a bad code, for as long as any hold lasted.
- A view without the proof that reads right stores wrongly, as `GROUP BY x, ROLLUP (y)` over one column did, now loses those that only it needs. It was served.
- `Replanning` replaces the rest, tries until that is done, and looks again when a migration of the old release ends. Until then the ledger has
  `Semantics.inheritsPlans`, so the next coordinator goes on.
- A version for which 40f579d saw no need of a clock, having dropped an order by `now() - at`, could not be edited before its rebuild. It now can.

Of larkspur, parcels and bramble as 40f579d first plans them, nothing is set aside now.

**Tests.** `OutdatedViewsTest`, on versions that 40f579d planned, and `SemanticsTest`.

**Costs.** A component of `Semantics` at level 2. A coordinator that finds a view in another form plans the graph a second time before its first generation.
A right view that uses the time and gains a check is built again too.
Until it is replaced, which waits for any hold, a right view can still fail on rows that nothing uses, as it did before.

## A wrong view with no store of its own was served
**How it showed.** `SELECT body ->> 'name' FROM events`, as 40f579d planned it, gave NULL for a bad escape until its replacement had swapped. Behind a hold that could take weeks.

**Cause.** Only stores can be set aside, and the ledger of level 1 has no place for anything else.

**Fix.** Such a view is withheld by name, outside the ledger. Every coordinator already finds the doubtful views before its first generation. It now keeps
their forms (`DoubtfulView`), also those in running migrations, and names them with each frontier whose version still has them (`WithheldViews`).
A read is told that the view is catching up, as is one in the schema `held`, and `status` lists it. `FLUSH` does not wait for it. A hold makes way for the replacement, as for views that are set aside.

At first an edit could get round this while the replacement waited. A view whose column was renamed counted as replaced, and a new reader took over
the lack of a check. So a form has only the types of the columns, and readers of an unchecked view are withheld with it. While the replacement is refused,
the view fails with the reason and is not said to be catching up.

**Tests.** `SemanticsTest.aWrongViewWithNoStoreOfItsOwnIsNotReadUntilItIsReplaced` and the two before it, `OutdatedViewsTest`.

**Costs.** The view cannot be read meanwhile, even if its rows were right. At level 1 a hold that is in the replacement's way is rolled back. The names travel as a group of
no stores, so no format changes. A node that still runs 40f579d ignores that group and answers as it always did, as do all while such a node coordinates.

## Every failover at level 1 assumed the worst
**How it showed.** With all nodes upgraded, and `upgrade --finish` not yet run, each failover built every view with a regular expression again, and rolled back a migration to one.

**Cause.** The coordinator could not tell whether the old release had run since the last one.

**Fix.** At level 1 each epoch is published with a `SemanticsNote`, in a form that 40f579d keeps and ignores. A coordinator of that release publishes without it. So the
stores are this release's if the last epoch has the note and no later generation has recorded a checkpoint. We first logged a step that is void in every release. No snapshot could hold that.

**Tests.** `SemanticsTest.soItDoesAtTheFirstFeatureLevel` and the two after it, `LedgerTest`.

**Cost.** Some 100 bytes in each published epoch, at level 1 only.

**Still open.** What the old release has really built must be thrown away, and level 1 can do that only by a rollback. A ledger of 40f579d gives a number that has ended to no
other migration. One that took its place under a new number would go live after a coordinator of that release could have told the client that nothing was changed, which is worse.
40f579d can begin a wrong patch of `CHAR` columns without publishing anything. So the note has the first free store number, and in a graph that stores
such columns it is ignored if a migration has begun since the last epoch (`SemanticsTest.soDoesOneInAGraphThatStoresCharsIfThisReleaseHasBegunIt` and the next).

## A wrong patch of the first version went live
**How it showed.** 40f579d held an edit of a join's key from a `CHAR(3)` to a `CHAR(5)`, in a graph that had never been edited. After the upgrade it was promoted, and a deleted row stayed in the view for good.

**Cause.** Only the live version was asked whether a patch may have touched it, and a first version has had none.

**Fix.** A running migration of that release that forks a store with a `CHAR` column begins again, or at level 1 is rolled back.

**Test.** `OutdatedViewsTest.aPatchOfCharsIsSuspectThoughTheLiveVersionIsTheFirst`, `SemanticsTest.aPatchOfCharsThatAnotherReleaseMayHaveBegunIsThrownAway`.

## A migration was admitted only to be rolled back
At level 1, a view with a mended function cannot be built while 40f579d leads a shard, and cannot wait in the queue. It is now refused before it begins
(`SemanticsTest.aMendedFunctionIsRefusedWhileSomeShardsLeaderRunsTheOldRelease`).
