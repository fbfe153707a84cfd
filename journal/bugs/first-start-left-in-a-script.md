# A `--first-start` that was left in a script

**How it showed.** By reading: with the flag, an empty folder formatted its log and was trusted at once, before it had heard from anyone. `deploy/compose.yml` held the flag
until a second `up`. On three processes of `3e0d3305`, each always started with the flag:

| Fault | Result |
|---|---|
| Two nodes wiped, the third up | The two founded a second cluster and served it: `relation "t" does not exist`, for a table with an acknowledged row |
| One node wiped, one behind, and the only other holder of 20 writes killed at a chosen moment | No loss in 9 runs of three schedules. Three read all rows, and six elected nobody |

We expected the second to lose the writes. The node has to hear both others to learn the cluster's name, and the holder then has to die before the node has caught up. Why no election
succeeded in the six runs was not traced; Ratis's own guard against votes from empty logs is a guess. That guard does nothing for a half-filled log, so we did not rely on it.

**Options.**

| Option | |
|---|---|
| A command of its own that formats a folder, as TigerBeetle has | It can be left in a script just as well, and every released script would break |
| Trust a new log only if the node's own token is in the cluster's name | Built. A wiped node draws a new token, so it joins as any empty disk does |
| That alone, with a majority founding as before | Two wiped nodes of three are a majority |
| Wait a while for a node that knows of a cluster | Fails when that node is down, which is when it matters |
| A founding takes every first voter | Built |

The log is formatted just before the name is saved, so no crash leaves a founder without one. A founder that restarts in between has its token from the disk, which may be an old copy,
so it asks the others for its floor like any node that restarts.

**Cost.** A cluster can no longer be founded with a first voter down. Two wiped nodes with the flag wait, and log why, as they cannot tell whether the third is a leftover of an earlier cluster.
Without the flag they join it, and can be vouched for.

**What is left.** If every first voter's folder is empty, as a sole node's may be, the flag founds a new cluster. That is what it is for.

**Tests.** `FirstStartIT`, `FoundingDiscoveryTest`.
