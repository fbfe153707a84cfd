# Three things outlast a dropped user or a drained node (K17)

**Found by** a review of the documents' known limits (model-run). **Open.** No fix was built for any of them.

| How it shows | Cause | What a fix needs |
|---|---|---|
| A cut-off node gives a dropped user its status and metrics | It cannot tell a cluster that has dropped the user from one that is down | To refuse every user in an outage, which is when the status is needed |
| A `vouch` can bring a dropped user back | The drop is one of the writes that the operator agrees to lose. `vouch` prints all users | Where a survivor's file of users is newer than the log, the new coordinator could adopt it. Where none is, nothing knows of the drop |
| A drained node's certificate still lets its holder in | A certificate names hosts and not a node, so the nodes of one host share it, and a peer only claims its number | A certificate for each node, and a list of revoked ones that the transport reads |

**Test.** `RevokedLoginsTest.aNodeThatCannotConfirmAUserGivesItNoStatus` is expected to fail. The other two have none.
