# The second rename of a table gave an empty one (U5)

**Found by** an independent test of the command line in a team's use (model-run).

**How it showed.** From two exports, one author renamed `sales` to `orders`, and the other to `purchases`. The second got exit 0 and an empty table.

**Cause.** The merge took both drops of `sales` for one edit. The planner passes over a "renamed from" whose name is not live, so that old files serve a new cluster.

**Fix.** `Merge` refuses a new table whose former name is not live, if the author's base had that table. Without a base it goes by the history. `--overwrite` does not lift this, as it cannot bring rows back.
Columns need no such rule: two edits of one table conflict, and past that the other name's column would be a loss of data.

**Test.** `MergeTest.aTableThatAColleagueHasRenamedCannotBeRenamedFromItsOldName`. **Cost.** None.
