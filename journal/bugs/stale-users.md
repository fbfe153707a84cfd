# Users were changed, and let in, by what a node remembered (S2, A8)

**Found by** independent tests of clients and of histories under faults (model-run).

**How it showed.** A dropped user's open connection set the password of a new admin of that name. A coordinator that woke from a pause let a revoked user read and write for a second.

**Cause.** The author of a change was checked against users that could be a second old, and the change was made by name. The coordinator gave out its users without confirming its lead, and its own node counted those as confirmed.

**Fix.** The coordinator answers only after a majority has confirmed it. For each change, the gateway fetches the users, checks the author against them, and sends their version;
the step is void on any other. A repeat after an unanswered try keeps that version, so it cannot apply twice.

Nearby: an open cursor or snapshot is now read only by confirmed users, and a new user can neither see nor cancel the statements of a dropped one of that name.

**Cost.** A round of heartbeats for each login, and each second for each node. One more round trip for a change of users.

**Tests.** `GivenUpRequestsTest.aDroppedUserCannotSetThePasswordOfANewOneOfThatName`; in `LateRequestsTest`, `aChangeIsMadeOnlyToTheUsersThatItExpects` and `aCoordinatorThatWakesFromAPauseTellsNobodyOfItsUsers`.
