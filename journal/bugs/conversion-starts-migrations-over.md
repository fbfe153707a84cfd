# K41, T2: a conversion starts migrations over, beyond their budgets

**Found by** a review of changed tests (model-run).

**How it showed.** After a conversion, an unfinished migration began again, and built all views with its own, whatever its budget. A hold was
rolled back if its new view failed on a row that had come while it was held.

**Cause.** A conversion keeps only tables, and sets all views aside as one group. A migration that changes one view of a group builds all of it.
A restart did not remember that its hold had been ready, so its checks were judged as new.

**Fix.** A restart with a budget waits until the cluster has built the live views, as a hold does, and keeps its share of the processors. From feature level 5 a restart
remembers that it was held. A failing row then only refuses the promotion.

**Cost.** The views that such a change replaces are built once more. Its window begins anew.

**Left.** The migration's own work is still done again, and P6's judge still ignores steps from before a conversion. Keeping that work needs a reader for every old layout of
views' state, some of which holds wrong rows. Refusing to convert would refuse all released folders in our tests, which each have a hold.

**Test.** `SetAsideRebuildsTest.oneWithABudgetDoesNotBuildTheViewsThatAreSetAside` and `aHoldThatBeginsAgainOutlastsAFailingRow`. `CarriedJournalTest` is still expected to fail.
