# M9: "No changes", and then the edit that was taken back went live

**How it showed.** An apply was stopped while it was queued. Its author put the file back and applied again, with exit 0. Then the first one dropped a column.

**Cause.** The second request was compared only with the live graph.

**Fix.** `Retractions` refuses it with exit 3, and names the migration to cancel. Queueing the way back would not do, as the column
would be dropped first. It applies where a running or queued migration, not a hold, edits a definition that the request leaves as it was, and

- the folder started that migration, or the request's edit is its exact reverse, as with `--base`; or
- the answer would be "No changes", to a folder without a base or to the same author; or
- the same author sends a folder without a base.

A folder without a base that has other edits still keeps what other authors make live meanwhile, as [teams](../../docs/teams.md) says.
At first it also kept its own author's edits of views, so a pipeline that deployed a commit, and then its revert with one more change, was left with the first.

A tester later found one more way: the folder went back to an edit that was still running, with a later one queued behind it. It attached to the first, and exited with 0.
That is refused too (`goingBackToAnUnfinishedEditIsRefusedWhileALaterOneIsQueued`). So is attaching to a colleague's later migration, which the next tester found.
That fix at first refused a folder which had merely edited the earlier edit again (`aFolderThatHasEditedItsEarlierEditAgainStillAttaches`).

**Test.** `SecondThoughtsIT.takingBackAnEditThatIsNotLiveYetIsRefusedAndNamesIt` and `takingBackAnEditOfAViewBesideAnotherEditIsRefusedToo`.

**Cost.** A folder without a base gets exit 3, and not "No changes", while anybody's migration runs. It also does while it lacks an unfinished edit
by the same author, so people who share a login need folders with a base to work side by side.
