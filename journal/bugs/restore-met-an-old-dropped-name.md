# D2-2: a restore left out a user who had been dropped before it

**Found by** an independent test of the fixes of storage (model-run).

**How it showed.** A user with a grant was dropped, the graph was emptied, and an earlier backup was restored into that cluster. The first run failed at the user, and the second left her out, with exit 0. `b213ac10` restored her.

**Cause.** The ledger forgets a dropped name only at the next change of users. The restore brought the grant back first, so the name counted again.

**Fix.** The swap that begins a restore forgets all dropped names. To forget a name as soon as its grants go would have let a `revert` hand them to a new user.

**Test.** `BackupIT.aUserWhoWasDroppedBeforeTheRestoreIsRestored`.

**Cost.** None.
