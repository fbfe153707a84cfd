# N-H1: an edit that began during a large load sent a live view back in time

**Found by** an independent test of the core (model-run).

**How it showed.** `by_region` counted `orders`. While 4M rows were applied to `scans`, an edit added `sum(kg)` from a `LEFT JOIN scans`.
The live view went from 24 orders back to 1, and stayed at the point before the load until that ended.

**Cause.** What lies below a load was found by whole stores, in the dataflows of all running migrations. The new accumulator put the live groups
below `scans`. Twins are chosen when a load begins, so they had none, and counted as unreadable. Twins that read them were dropped too.

**Fix.** Only versions that can be read before the load ends count (`Twins.readableDataflows`). A build that the load reaches, and that has no twins,
is neither swapped nor served as held until then, and no live view reads a hidden accumulator. Queueing such an edit was the other option. It
needed a new field in `Claim`, and a check in the ledger against a load that overtakes the admission.

**Test.** `CostlyLoadTest.liveViewsStayFreshThoughAnEditMakesThemReadTheTableOfALoad`, also with a hold and with a crash.

**Cost.** None in speed or format. The ledger derives which twins stay, so that half waits for feature level 5. At level 4 the edited view stays fresh,
but one that joins it to the loaded table still goes back to the point before the load.
