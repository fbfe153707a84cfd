# O4: leaving a node that never starts out of `--peers` kept the cluster down

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** One node grew by two, and the first of those never started. With nodes 0 and 2 in `--peers`, as the manual says, no coordinator was elected.

**Cause.** A peer's number is its position, so node 2's address became node 1's.

**Fix.** If `--peers` is the folder's list of nodes less some that are joining or removed, the others keep their numbers. A placeholder in `--peers` would have been a new option to learn.

**Test.** `NodeFolderTest.peersKeepTheirNumbersWhenAJoinerIsLeftOut`.

**Cost.** On an empty folder the list counts by position again, so it must then be whole.
