# P37: `cancel` said "No migration is running", and the change then went live

**Found by** a tester of the operator's tools.

**How it showed.** With 200 views, planning takes 2 to 4 s. An `apply --allow-data-loss` was stopped with Ctrl-C in that time, and advised `shunt cancel`. That found nothing, and exited with 0.
Then the migration began, and dropped a table.

**Cause.** A request goes on when its command has gone, and is in no journal until it has been planned. `cancel` looked only at the journal.

**Fix.** `UnansweredRequests`. `cancel` without a number first withdraws its author's requests that are being planned. Such a request is queued and not begun, and is then cancelled,
so that the history and a command that still waits both tell of a cancel. Requests that are still on their way are [made void](refused-request-goes-live.md).
`wait` without a number first waits for all requests that are being planned, and "No changes" for all earlier ones.

**A bug of that fix,** which its tester found: "No changes" waited within its turn, which the earlier request needed too, so three applies at once stopped all later ones. It now waits outside.

**Its tester found two more ways,** which earlier builds have too. A later `apply` with a small change overtook the stopped one, which was then planned again as a whole folder, and dropped
the new table with its rows. Now a request waits for its author's earlier ones, and one that is overtaken keeps the edits of its first plan. And `cancel` missed a request that had `--author`.
It takes nobody else's without a number, but now waits for that planning, and names the migration.

**A bug of those waits,** which the next tester found: a folder without a base was compared with the graph that was live after its wait, and so dropped a table that a colleague had made meanwhile.
`Arrival` refuses it if it would change a definition that somebody else has changed since it came.

**Test.** `UnansweredRequestsTest`.

**Cost.** A new procedure, `withdraw`. `cancel`, `wait` and "No changes" can take as long as that planning, and one author's applies are planned one at a time. On a coordinator of an earlier release `cancel` is as before.

## After a failover
The last tester killed the coordinator during such a wait. `Arrival` was only in its memory, so the next one took the request for new, and dropped the colleague's table. A request now names
the version that was live when it was first sent. That adds an optional field to `apply` and to the reply of `revision`. `UnansweredRequestsTest.norIfTheCoordinatorDiesWhileItWaits`.

**A bug of that fix,** which its tester found. Migrations since are counted by versions, and a rebuild that is rolled back makes one, so the count reached one migration too far back. If such a rollback ended
while a request was planned, the request was refused needlessly if it edited what that migration had edited. `LaterEdits` now counts those rollbacks, and knows them by the reason in their reports,
so no format changes. `UnansweredRequestsTest.aRebuildThatWasRolledBackMeanwhileIsNoObstacle`, and the case after it.
