# W1, W2: after an edit, a compacted topic passed for the whole table

**Found by** an independent test (model-run) of [the reading after an edit](../edits-of-a-followed-table.md). Both were regressions of that fix.

**How it showed.** A topic of events was compacted by truck, or had a retention before it was made compact. A key went from `INT` to `TEXT`, with exit 0, and the rows whose records were gone were deleted (W1).
An edit outside the key was admitted, and then stopped the source. Its message advised to undo the edit, which did not help (W2).

**Cause.** A topic that is only compacted was taken to have each row's last record.

**Fix.** `TopicHistory.mayLackRows` also holds if the topic begins after offset 0, or is compacted while its keys are not known to be the rows'. Such an edit is refused. If it is forced, the source stops before it deletes a row. The advice is gone.

**Test.** `EditedTopicIT.soItIsIfACompactedTopicMayLackSomeRows`.

**Cost.** The edit is refused on a compacted topic with `envelope = "none"`, whose keys are never judged, even if no record has gone.
