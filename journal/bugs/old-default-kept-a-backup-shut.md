# A default that `b213ac10` had accepted kept its backup from being restored (O4-2)

**Found by** an independent test of operators' tools (model-run). It was a regression of [the fix of printed times](printed-times-are-refused.md).

**How it showed.** With `DEFAULT '2024-03-05-05:00'` in one table, `restore` gave no row of any table, and the upgraded cluster could not be backed up.

**Cause.** That literal is now refused, as PostgreSQL refuses it. A backup can leave out a view that does not bind, but not a table.

**Fix.** `ValidPart` puts a space before the end of such a literal, which keeps the meaning that it had. The live text still needs that edit, as the changelog says.

**Test.** `InvalidGraphBackupTest.aDateWithAZoneAfterAHyphenKeepsItsMeaning`.
