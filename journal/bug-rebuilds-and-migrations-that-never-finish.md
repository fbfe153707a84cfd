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

**Still open.** A3 is only eased, and has no test: the view no longer fails, but in its probe, on busy cores, it was still catching up
after 90 s. The estimate of upkeep is as it was, and can still refuse an edit.

**Cost.** Level 2 gains one step, and one field of a queued migration; below it such a migration, or a hold in the way, is rolled back.
A restart loses the migration's work and costs a replay. It is not judged by its budget again, so it may pass its window. A hold cannot
be read while it is built again. If heavy writes keep coming faster than it can be built, it does not end until they pause.
Several groups that are set aside take a migration each.
