# D2, K3: `--first-start` founded a second cluster

**Found by** an independent test of storage (model-run). K3 was what [an earlier fix](first-start-left-in-a-script.md) had left.

**How it showed.** A cluster grew from one node to three. Node 0 lost its disk, was started with the flag, and served an empty cluster beside the real one (D2).
A sole node with the flag in its script did the same when its disk was not mounted (K3).

**Cause.** A founding asked only the first voters, and one founder has nobody to ask.

**Fix.**
- Nothing is founded if `--peers` names more nodes than `--founders`.
- Nothing is founded within 2 s of a greeting from any node that has a cluster, named in `--peers` or not. Two founders listen for that long first, since two lost disks of five must be outlived.
- A sole node refuses the flag once its folder has a cluster, so the flag cannot stay in its script.

| Not chosen | Why |
|---|---|
| Refuse the flag on every used folder | Larger clusters have peers to ask, and `deploy/compose.yml` would no longer restart |
| Remember the founding outside the folder | A container loses that too, and deleting a trial's folder would no longer start it afresh |

**What is left.** If every first voter's folder is empty, no other node calls, and the command line is the very first one, the start cannot be told from the first.
For a sole node that takes a disk which is missing at its first restart ever.

**Tests.** `FoundingDiscoveryTest`, `NodeFolderTest.aSoleNodeRefusesASecondFirstStart`.

**Cost.** A sole node's script must drop the flag. Founding two nodes takes 2 s longer. Nodes of an earlier cluster must be stopped before one of the same name and addresses is founded.
