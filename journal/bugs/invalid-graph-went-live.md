# An invalid graph went live, and its backup could not be restored (U2)

**Found by** an independent test of the command line in a team's use (model-run).

**How it showed.** A held view named `shops` only in an unused `WITH`, and a colleague dropped `shops`. Both went live. `restore` then failed before it had loaded a row.

**Cause.** A footprint took a view's inputs from its normal form, and the merge was not bound. Backup and restore bound the whole graph just to learn the tables' columns.

**Fix.** The footprint has every name in the edited texts, so the drop waits and is then refused. What footprints cannot see, [the check before the swap](unchecked-merge-stopped-the-cluster.md) does.
Backup, restore and the showing of a plan use the `ValidPart` of a graph. `restore` and `restore --check` name each definition that is left out.

**Tests.** `MergedSwapTest`, `InvalidGraphBackupTest`, `InvalidLiveGraphTest`. **Cost.** None.
