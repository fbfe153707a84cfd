# P33: after an early Ctrl-C, taking the edit back said "No changes"

**Found by** a tester of the operator's tools.

**How it showed.** In a folder with a base, `apply` was stopped with Ctrl-C while the cluster planned. The migration went live. Its author undid the edit in the file and applied again:
"No changes", exit 0, and the unwanted view stayed.

**Cause.** The base noted a migration only once the first reply had told its number. Without that note, the live text passed for a colleague's edit.
[The fix for M9](edit-taken-back-goes-live.md) covers only a migration that has not ended.

**Fix.** `Tracker.sending` notes the request's token and edits before it is sent. The next command asks the cluster which migration has that token, by an `apply` that follows no revision and so
can begin nothing. If there is none, the base takes only those of the edits that are live.

**A bug of that fix,** which its tester found: the question had no files and no edits, like the cluster's own rebuilds, and so attached to one. The base then took edits that never went live.
It now has a file of its own.

**Tests.** `SecondThoughtsIT.anEditIsTakenBackThoughItsCommandNeverGotAReply` and `SetAsideRebuildsTest.theRebuildIsNotTakenForTheMigrationOfAnUnknownToken`.

**Cost.** One more write of the base for each `apply`, and a new field in its file. After such a Ctrl-C the next command, even `plan`, needs the role that `apply` needs.
