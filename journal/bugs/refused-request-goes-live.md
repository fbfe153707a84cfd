# P33, P42: a refused request went live later, by its first copy

**Found by** a tester of the operator's tools.

**How it showed.** The node that a command talked to was paused as the request reached it. The command asked another node, and was refused with exit 3: `promote` for a failing row,
`apply` for `--max-disk`. The row was mended, or old rows were purged. The node then woke and passed its copy on, and the new version went live with nobody watching.

**Cause.** A late copy of an `apply` is void once the journal's revision has moved, but a refusal does not move it. `promote` had no fence at all.

**Fix.** `RequestFence`. The revision that a request follows also holds the coordinator's term and the number of requests that it has taken up. `promote` names a revision too.
Exiting with 5 after every retry would have been true as well, but would have made most refusals during a failover "unknown".

At first only refusals were counted. The fix's tester then showed that a request which was still on its way outlived a later "No changes", and dropped a table.

**Tests.** `SecondThoughtsIT.aRequestThatIsStillOnItsWayIsVoidAfterNoChanges`, `SecondThoughtsIT.aLateCopyOfARefusedPromotionDoesNotGoLive` and `aLateCopyOfARefusedApplyIsNotJudgedAgain`.

**Cost.** `promote` has a new optional field, `after`, and takes one more round trip. A request that crosses somebody else's, or a failover, is sent once more.
Both the command and the coordinator must be of this release.
