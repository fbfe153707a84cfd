# A join crossed the keys of groups

**How it showed.** A tester of the clients had one view with `GROUP BY origin, dest`, and another with `GROUP BY dest, origin` of the same rows. A join to either could pair
a row's origin with a group's destination, and gave wrong rows with no fault. So it did at `40f579d`.
The rehearsal usually noticed, and had the plan made again. It went live where the rehearsal could not reach the view, as behind a narrow filter or in a first build of over 300 views.

**Cause.** Groups have one identity in whatever order their keys are written, and so one store, which has the order of the first.
But `Blueprint.keyOf` chose an order for each copy anew, and a join took the store to have that. Groups that were already live gave their real order.

**Fix.** The order is chosen once for each identity, and kept over all attempts at a layout.

**Test.** `GroupKeyOrderTest`, which plans without a rehearsal. All its cases failed before.

**Cost.** None.
