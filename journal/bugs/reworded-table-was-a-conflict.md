# A comment in a table made CI's next edit a conflict (U6)

**Found by** an independent test of the command line in a team's use (model-run).

**How it showed.** A commit that added a comment gave "No changes". The next, with `--base`, was refused as an edit by two people.

**Cause.** A reworded table makes no migration, so the base had a text that was never live.

**Fix.** The merge compares a table's base and live text as bound definitions. A rewording that a colleague did make live is still a conflict.
We did not make rewording a migration: after a revert the live text has comments of its own, and the author's unchanged folder must still give "No changes".

**Test.** `MergeTest.aWordingOfATableThatNeverWentLiveIsNoConflict`. **Cost.** None.
