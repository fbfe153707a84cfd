# M9: "No changes", and then the edit that was taken back went live

**How it showed.** An apply was stopped while it was queued. Its author put the file back and applied again, with exit 0. Then the first one dropped a column.

**Cause.** The second request was compared only with the live graph.

**Fix.** `Retractions` refuses it with exit 3, and names the migration to cancel. Queueing the way back would not do, as the column
would be dropped first. It applies where a running or queued migration, not a hold, edits a definition that the request leaves as it was, and

- the folder started that migration, or the request's edit is its exact reverse, as with `--base`; or
- the answer would be "No changes", to a folder without a base or to the same author; or
- the definition is a table, and the same author sends a folder without a base.

A folder without a base that has other edits still keeps the changes to views that go live meanwhile, as [teams](../docs/teams.md) says.

**Test.** `SecondThoughtsIT.takingBackAnEditThatIsNotLiveYetIsRefusedAndNamesIt`.

**Cost.** A folder without a base gets exit 3, and not "No changes", while anybody's migration runs.
