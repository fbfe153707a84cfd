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

**Still open.** If no node that answers has saved the change, their disks are the same as if it had never been made. Only refusing every `vouch` would stop that one.
