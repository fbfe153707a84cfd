# O2: a comment that 0.5 had accepted locked the graph and its backups

**Found by** an independent test (model-run) of 0.6.

**How it showed.** With `/* merged with the old clients table */` after a table's name, every `apply`, text backup and restore failed. `restore --check` passed.

**Cause.** 0.6 gave those words a meaning, and made anything but one name after them a syntax error, also in stored text.

**Fix.** Words that are no name stand for a table that does not exist, so they move nothing. `restore --check` now plans the graph.

**What is left.** `/* merged with clients */`, with one name, has had a meaning since 0.6, and nothing records which release stored it. It acts only if the table gains a column that `clients` has, and `plan` then says so.

**Tests.** `RollingUpgradeIT.aCommentThatWasProseLocksNeitherTheGraphNorItsBackup`, `RestoreIT.aCheckFailsForAGraphThatNoRestoreCouldApply`.
