# Three things outlasted a dropped user or a drained node (K17)

**Found by** a review of the documents' known limits (model-run).

## A cut-off node gave a dropped user its status and metrics
**Cause.** Both were exempt from the confirmation of a login, so that they would answer in an outage. But without a coordinator there is no status anyway.

**Fix.** Both need a confirmed login. An unconfirmed one gets `shunt_coordinator_reachable 0`, which `/ready` tells anyone. It can still ask which nodes are awaited, as nobody could vouch otherwise.

**Test.** `RevokedLoginsTest.aNodeThatCannotConfirmAUserGivesItNoStatus`.

**Cost.** With credentials, a node's own heap and collection metrics have a gap while it has no coordinator.

## A vouch brought a dropped user back
**Cause.** The drop was among the lost writes, though a survivor's file of users had it. That survivor's cache, which goes by version, then also ignored the cluster's users.

**Fix.** The first coordinator after a vouch adopts the newest users that any node has saved, before it confirms a login (`SurvivingUsers`). To have the vouching node send them would leave a moment
in which the dropped user gets in, and lose them if that node died.

**Test.** `DroppedAdminIT.aVouchDoesNotBringHerBackIfASurvivorsFileKnowsOfIt`.

**Cost.** Logins wait up to 3 s longer after a vouch. The step `AdoptUsers` needs feature level 5.

**Left.** If no survivor has heard of the drop, their disks equal those of a cluster in which it never happened. No design can close that; `vouch` prints all users.

## A drained node's certificate let its holder in
**Cause.** Any certificate of the authority passed, and a peer only claims its number.

**Fix.** The coordinator records each node's certificate in the cluster's shape, which every node saves. The transport refuses one that only removed nodes have, at both ends (`Revocations`).
To put a node's number into its certificate would have made everyone issue new ones, and nodes of one host may share one.

**Tests.** `MutualTlsTest`, `DrainedCertificateIT`.

**Cost.** A node that replaces a drained one needs a new certificate. Nothing is recorded before feature level 5.

**Left.** A node's earlier certificates are not revoked. Clients check only the authority and the address.
