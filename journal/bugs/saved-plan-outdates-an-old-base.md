# After a saved plan on a base of b213ac10, shunt.toml could not be put back (M3)

**Found by** an independent test of [the fix](declarations-without-an-author.md) (model-run).

**How it showed.** A saved plan removed a source. With the source back in `shunt.toml`, `apply` said "No changes", and nothing fed its table.

**Cause.** Such a base has one fingerprint of all declarations, and cannot take a plan's edits. The restored file matched that fingerprint, and counted as unedited.

**Fix.** Before the plan is sent, the base marks its fingerprint as outdated. The next apply compares the file with what is live.

**Test.** `DeclarationsIT.aSavedPlanOnAnEarlierReleasesBaseCanBeUndone`. **Cost.** One optional field in the base's file. A removal in that next apply needs `--overwrite`.
