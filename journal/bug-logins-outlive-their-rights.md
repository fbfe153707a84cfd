# H4, H13: logins outlived their password, or their user

**How it showed.** An old password was let in by a node that had missed the change, and that login kept an admin's rights when the cluster served
again. A new password ended no login. A dropped user read on in an open `REPEATABLE READ` transaction.

**Cause.** A login remembered the account, and not the password that it had proved. A transaction's snapshot and cursors were read without a check.

**Fix.**
- `Login.Proved` lasts only while the account has the verifier that it proved, or one that this same login set.
- Whatever reads rows, writes or changes anything first needs users that a coordinator has told within the last second. Otherwise a statement that was
  let in during an outage would wait for its end, and run then. Only `status`, the metrics and `vouch` go by what the node remembers.
- `vouch` can give up writes, so it first asks every node for the users on its disk, and goes by the newest (`saved-users`, new at feature level 2).
- `Session` checks the role for every query, `FETCH` and portal.

**Tests.** `RevokedLoginsTest`, `DroppedAdminIT`.

**Cost.** A new password ends that user's other connections and console logins within a second, with `28000`. Pools must reconnect.
A `vouch` waits up to two seconds more for nodes that are silent.

## When no node that answers knows of the drop
A vouch needs a majority of the voters, and a change of users was on a majority. So only a survivor whose disk was emptied or put back can hide one.

**An emptied disk** shows. A node now says that it has saved no users, where it gave those of a new cluster. If another node is empty or missing too, no password is
enough: the operator restarts a node with `--allow-first-password`, which a former admin cannot. Test: `DroppedAdminIT.sheIsStoppedThoughNoSurvivorKnowsOfIt`.
That restart is the cost. The nodes are now asked at feature level 1 too.

**Still open: a disk that was put back.** Take two histories. In one, she is dropped on nodes 0 and 1, node 0 dies, and node 1 is put back. In the other nobody is dropped,
and node 0 dies in a power cut. The survivors' disks are the same byte for byte, so whatever they decide from them and her password, they decide in both.
The second is the ordinary case for a vouch, which any admin may give. To stop the first, no password could ever be enough for a vouch.
`DroppedAdminIT` has the case, as expected to fail.
