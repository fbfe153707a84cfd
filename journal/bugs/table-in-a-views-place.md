# R1, R2: a renamed table that took a view's name

**Found by** an independent test (model-run) of 0.6. Both take the revert of a common edit: rename a table, and leave a view under its old name.

| | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| R1 | The view had hidden a column from a user. A plain `revert` gave her the whole table back | An old grant on a name that was live counted as no gain, before anybody asked what the name stood for | That short cut is deleted | `GrantMergeTest.aTableThatTakesAGrantedViewsNameIsAGain` |
| R2 | `plan` and `revert` ended in an internal error | The plan has two lines of that name | The comparison takes the one of what stays | `SharedNameTest` |
