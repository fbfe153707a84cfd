# A restore gave a role's grants to a user of the same name

**Found by** an independent test (model-run), as a lead from the code.

**How it showed.** The new cluster had a user `tellers`, and the backup a role of that name. The restore skipped the role, so the user got its grants, and the role's first member could not be created.
The other way round, a role's members got the grants of the backup's user, with exit 0.

**Cause.** Names that the cluster has already were skipped, of whichever kind.

**Fix.** The restore refuses such a name before it changes anything, and looks again before it creates the users.

**Test.** `BackupIT.aNameThatIsAUserHereAndARoleInTheBackupIsRefusedAndSoIsTheReverse`.

**Cost.** None.
