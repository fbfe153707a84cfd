# K12, A11, K13, M17, A10, A3, M5: a view was not built again, or a migration was rolled back for a write

**How it showed.** One heavy write rolled back any migration or hold that built on the stores to blame (K12, A11). A view that was set
aside waited for as long as a hold overlapped it (K13, M17, A10). The cluster refused its own rebuild on an estimate of upkeep, and
the view failed (A3). One reader's failing row, or another view's size, kept a healthy view set aside (M5).

**Cause.** Rolling back was the only way to take a migration's state out of the dataflow, and a hold counted as about to build its
views. The cluster's own rebuild was judged like a new definition, and all views were judged as one.

**Fix.**
- The step `Requeue` frees a migration's state, ends the generation, and puts it at the head of the queue under its number. It is planned
  again once a frontier of a later generation has the write, so that its backfills take that write in bulk. Views that it had stopped
  are set aside in the same step, and so return whether it goes on or is cancelled.
- A hold that overlaps the cluster's rebuild is requeued, and begins again when no view is catching up. Neither a hold nor what waits for
  one counts as about to replace a view.
- A hold can now have other stores under the same version and number. The coordinator's layouts therefore tell its plans apart, and
  a gateway fetches a layout with holds once in each generation.
- Objections that are due to traffic do not refuse such a rebuild or restart. A migration without edits is not stopped by a failing row.
- Groups that are catching up are built, and given up, one at a time. Those that have failed are still tried again together.

**Tests.** `RestartsTest` and `SetAsideRebuildsTest`. `MigrationAudit` no longer excuses the rollback of a person's migration for a heavy write.

**Cost.** Level 2 gains one step, and one field of a queued migration; below it such a migration, or a hold in the way, is rolled back.
A restart loses the migration's work and costs a replay. It may pass its limits, but keeps [`--full-refresh`](restart-forgets-options.md). A hold cannot
be read while it is built again. For heavy writes that keep coming, see [their own entry](heavy-writes-outpace-a-migration.md).
Several groups that are set aside take a migration each.

**A hold that edited nothing was still rolled back,** with "apply it again". `apply --hold` of the live graph, while a view is set aside, holds that view's rebuild.
Like the cluster's own rebuilds it could not be requeued. Now it is, and it ends as done once the view is back, having nothing left to do.
`RestartsTest.aHoldThatEditsNothingIsDoneOnceTheViewIsBack` fails without that, and the storm of long loads has holds beside heavy writes.

## A3 again, and a migration that starved in the queue
**How it showed.** Items (u) and (w) of the [promise check](../promise-audit.md). A rebuild began 52 s after its view was set aside, and an `apply` was queued for 199 s.
An edit of a self-join was refused for a hot key that nobody wrote to.

**Causes.** The rebuild took its turn like any migration. It was not even asked for while a queued edit, which could not begin, would replace any view that
was set aside. A migration that waited for room overlapped nothing, so later ones took that room. Each write was charged the mean partners of a stored row.

**Fix.**
- The rebuild goes ahead of the queue, and waits on no guess of its upkeep. An edit counts as about to replace a group only if it can begin, and only for that group.
- A running migration that has kept the rebuild waiting for 10 s is requeued behind it, once for each coordinator.
- Once a migration waits for room that a later one has taken, further builds queue behind it.
- The refusal for upkeep takes all keys as equally hot, if the cluster is keeping a join of the same stores fresh. Bounds on time and disk do not.

**Tests.** Three cases in `SetAsideRebuildsTest`, `MigrationQueueTest` and `HotKeyUpkeepTest`.

**Cost.** A migration that makes way loses its work. An edit that overlaps a rebuild without replacing its views waits for it.

In one run of `mixture` after this fix no rebuild waited for 30 s, but an `apply` ended just after 240 s. It was queued for 72 s, lost 22 s by making way, and
built for 144 s, within its bound. It shared nothing with the rebuild. After an edit of a join, though, the next plan of any view gave that join's stores other
inputs, so all plans overlapped there until one had gone live. Now `Transition` rewires a store that serves no edited view only if that frees something
(`UnrelatedPlansTest`). The cost is that such a store may keep a lookup that it could do without, until its view is next edited.
`RandomQueueTest` mixes edits, holds, restarts and views that are set aside, and wants all of them to end.

## Two deadlocks in the queue
**How they showed.** The first was found by reading, and the second beside it. In the simulation both left all migrations queued and a view set aside for good.
- A restart waited for the cluster's rebuild of another view, that for a person's `apply` without edits, and that for the restart.
- A restart waited for a hold without edits, which waited for all views to be back, one of which was left to the restart.

**Cause.** A restart let any queued request without edits go first, whatever that was waiting for.

**Fix.** It waits only for the cluster's own rebuild, and only while that waits for nothing that is queued. Such a rebuild no longer queues behind another.

**Tests.** `SetAsideRebuildsTest.aRestartDoesNotWaitForAHoldThatEditsNothing` and the case after it.

## A rebuild behind a window
A migration with any `--window` kept an overlapping rebuild waiting, however much room the window had. Now `WindowSlack` estimates the rebuild, and the
migration makes way if the rest of its window holds twice over its own bound, the rebuild's, and those of all others in the rebuild's way. Without those it
lost its work, and then waited for one that could not make way. A restart also forgot its window, so later migrations left it no room. It now keeps what
is left of that, if the new bound fits.

**Tests.** `SetAsideRebuildsTest.norDoesOneWithAWindowKeepTheViewSetAside` and the three cases after it. `MigrationAudit` allows this only if the window holds the bounds of all in the rebuild's way twice.

**Cost.** One estimate, and one field of `Restart` at level 2.

**Still open.** With less room, making way would break the window, while the waiting view does say that it is catching up. A migration that has stopped views
could make way only by setting those aside, unreadable. In both cases the wait ends with that migration.

A new join can still be refused for a hot key. An estimate knows how many rows each store is written, but not which keys, so it cannot tell an idle hot key from a
busy one. Taking it for idle would admit joins that the cluster cannot keep fresh. It needs a sample of the recent writes, which nodes do not keep.
