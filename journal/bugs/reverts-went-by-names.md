# R1, R2, R4, R5: a revert judged tables and grants by their names

**Found by** an independent test (model-run) of 0.6. R1 and R2 take the revert of a common edit: rename a table, and leave a view under its old name.

| | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| R1 | The view had hidden a column from a user. A plain `revert` gave her the whole table back | An old grant on a name that was live counted as no gain, before anybody asked what the name stood for | That short cut is deleted | `GrantMergeTest.aTableThatTakesAGrantedViewsNameIsAGain` |
| R2 | `plan` and `revert` ended in an internal error | The plan has two lines of that name | The comparison takes the one of what stays | `SharedNameTest` |
| R4 | While a `revert N` was queued, a dropped user's name could be taken, and the new user got its grants | Such a request has edits and no files, and only its files were searched | Its edits are searched too | `GranteesTest` |
| R5 | A revert turned a view to a table that no source followed any more, and the view said `fresh` | Only tables that were live under the reverted name were looked at. And any revert that also took a table away passed for a rename | Tables are those of the reverted text, and a rename is told by its comment | `SourceSplitIT.norIfThatTableWasRenamedToo` |
