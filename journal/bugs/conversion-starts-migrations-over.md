# A conversion starts migrations over (K41, T2)

**Fixed in part.** It is among the known bugs of `b213ac10`, found by the promise check's `upgrade` (model-run).

**How it showed.** An unfinished migration began again, built the live views with its own, and passed `--max-disk`. A hold was rolled back for a row that had come while it was held.

**Cause.** A conversion keeps only the tables. It also dropped the budget of a migration that had begun, and that a hold had been ready.

**Fix.** The budget is kept. Such a change waits until the cluster has built the live views, as a hold does, and then runs at its share. It is not judged again, as it must not be abandoned.
A hold that had been ready says so in its reason, as the journal is imported at feature level 4.

**Cost.** The views that it edits are built twice, and it goes live later.

**Tried, and undone (7068b3b4).** That remembered the hold in a field of level 5, so the import was refused for ever, and `ConversionCrashesIT` failed. Its wait would never have applied either:
its simulation gave the change a budget, which a real conversion had dropped.

**Left.** The work is done again, so P6 does not hold across a conversion (T2), and a window begins anew.

| Option | Why not |
|---|---|
| Convert the hidden state | The live views' state is not converted either, as those releases computed some rows wrongly |
| Refuse to convert in mid-migration | It would shut out every released folder, as each has a hold. Ending that loses the same work |

**Tests.** `OldMigrationTest`, and three cases of `SetAsideRebuildsTest`. `CarriedJournalTest` is expected to fail.
