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

Take two histories. In one, she is dropped on nodes 0 and 1, node 0 dies, and node 1 is put back. In the other nobody is dropped, and node 0 dies in a power cut.
The survivors' disks are the same byte for byte, so whatever they decide from them and her password, they decide in both. The second is the ordinary case for a vouch.
So no fix can leave a password enough for that. At first only an emptied disk, which shows, was held against her.

**Fix.** While any node is missing or has saved no users, `vouch` also needs what a former admin cannot do: the node that takes it must have been started with
`--allow-vouch`, or `--allow-first-password`. The role is still checked, against the newest users of any node that answers. They are asked at feature level 1 too.

**Tests.** `DroppedAdminIT`. `TwoOfThreeIT` and `WrongVouchIT` now pass the flag.

**Cost.** On a cluster with credentials, nearly every vouch first needs the restart of one survivor. A vouch gives up a lost drop like any other lost entry, so look at the users afterwards.
