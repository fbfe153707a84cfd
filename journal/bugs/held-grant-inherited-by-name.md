# A new user inherited a grant that was held at the drop (R3-13)

**Found by** an independent test of rights (model-run).

**How it showed.** A held version granted to `bob`. After `DROP USER bob` and `promote`, a new `bob` could be created, and had the grant.

**Cause.** A [dropped name](grants-inherited-by-name.md) was remembered only while the live version granted to it.

**Fix.** The grants of running, held and queued migrations count too.

**Cost.** A change of users parses the files of the queued migrations. A grant in those keeps a dropped name taken even if the merge would leave it out.
A drop during the planning of an `apply` counts as before that `apply`, which then grants to a name that nobody has.

**Test.** `GrantsIT.aNewUserInheritsNoGrantThatWasHeldOrQueuedAtTheDrop`.
