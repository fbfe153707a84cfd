# A new user inherited the grants of a dropped one (K16)

**Found by** a review of the documents' known limits (model-run).

**How it showed.** After `DROP USER ana`, the next `CREATE USER ana` could use all that the graph granted to that name.

**Cause.** Grants are definitions and name their grantees, who need not exist. Nothing remembered that this name had been somebody else's.

**Fix.** The users keep the names that were dropped while the live graph granted to them. Creating a user or a role of such a name is refused until those grants have gone.
PostgreSQL refuses the `DROP` instead, but here that would make a dismissal wait for a migration.

**Cost.** A script that drops a user and creates it again must use `ALTER USER`. The names are kept from feature level 5 on; nothing recorded those dropped earlier, which look like names that were never given. A backup holds the names, and a restore brings them back.

**Tests.** `DroppedNamesTest`, `BackupIT`, `GrantsIT.aNewUserInheritsNoGrantOfADroppedOne`.
