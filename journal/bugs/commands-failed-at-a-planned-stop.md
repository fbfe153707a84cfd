# System tables and changes of users failed at a planned stop

**Who found it.** An independent test of histories of `b213ac10` (model-run), once, as a lead.

**How it showed.** The coordinator got SIGTERM on full cores. Another node gave `57P03` for `shunt.freshness` and `SHOW USERS`, and `40003` for a change of roles (P80).

**Cause.** These go to the coordinator as commands, which waited only 1 s, so that the command line can soon try another node.

**Fix.** A command also waits until 3.5 s after its node last heard from a coordinator. **Cost:** just after a node is cut off, the command line leaves it up to 2.5 s later.

**Test.** `CoordinatorLinkTest.aCommandWaitsForTheSuccessorOfACoordinatorThatHasJustGone`, which fails without the fix.

## A repeat that met its own change
The promise check's `rolling` (model-run) then got `40003` for a change of roles at two of three stops of a coordinator. This came with [the fence on users](stale-users.md): the repeat of an unanswered try found another version, and could not tell whose change had made it.

The users now keep the ids of the last 128 changes. The node looks up who made the version after the one that it expected. If it was itself, it answers; if another, its try can never act, and it begins again.
**Test.** `GivenUpRequestsTest.aChangeOfUsersWhoseAnswerIsLostTakesEffectOnceAndGivesNoError`. It needs the new field, so it could not run without the fix.
