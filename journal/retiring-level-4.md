# No longer running at feature level 4

**Problem.** An independent test (model-run) found two bugs of the rolling upgrade from `b213ac10`. A view with `'2024-03-05T14'` gave 0 and `fresh`, where its query gave 140,000,
for 3 to 4 s after the level was raised (R2). A new user read what had been granted to a dropped one (R9). To run at level 4 also took a process-wide switch, `Mends`, that kept the wrong parsers alive.

**Options.** Only the third was built, so there are no numbers to compare.
1. *Bind the text under both readings, and set aside the views that differ.* That keeps the wrong parsers for good.
2. *Stop all nodes, and set every store aside.* That misses views without stores. And a view that had failed would join the group of all others, and fail their rebuild.
3. *Stop all nodes, and refuse reads of views until the text has been planned again* (chosen). The frontier names those views, so it needs level 6.
   Once an attempt has been planned, only the views that it changes wait, so one failed view does not take the others with it.
   The same covers a cluster of level 5 that was stopped before its own replanning had swapped, from the moment that it reaches level 6.

**How old nodes are kept out.** A node first asks its peers as a visitor, before it writes anything. If it misses one, either an old node coordinates, and its question for the semantics stops the new node
before that computes; or a new one does, and raises the level before all else, which stops the old ones.

**Dropped names.** Level 4 kept none, so each grantee without an account counts as dropped. That also refuses a user whose grants were applied ahead of time, with a message that says what to do.

**What stays.** The ledger's branches for level 4: the tail of an old log must be replayed by the rules that acknowledged it, or a committed write could turn into a conflict.
`MendedCalls` stays too, as it finds the stores whose plans are equal and whose rows are not.

A cluster that `f18330ba` has raised, or a backup from before level 6, cannot tell a dropped name from one that is yet to be created either. So the same is done before the raise to level 6, and in such a restore.
Deleting those grants instead would edit the user's graph, and the next `apply` would bring them back. A node that was drained under level 4 keeps its certificate, as nothing recorded which that was; the manual says how to change the authority.

**Tests.** `SemanticsTest.oneWithoutStoresIsNotReadUntilThen`, `aLogOfTheFirstLevelIsRaisedThoughUpgradesAreHeldAndItsUnknownGranteesCountAsDropped`, and `ReleasedFoldersIT`.

## What an independent test (model-run) found
While `SELECT` gave `55000`, a new `SUBSCRIBE` got a snapshot with the literal's old meaning. It is now refused too. That was checked on real processes, from a folder of `b213ac10`, and has no test in CI.
In that run, one of 28 tries still got the old rows: it came between the swap and the changelog's next stamp. Its mark named the old version, as after any swap.
So a snapshot now waits for a stamp of the live version, after every swap, and a swap asks for one at once (`SubscribeIT.aSnapshotJustAfterASwapIsOfTheNewDefinition`).
