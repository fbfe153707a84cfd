# D12: with nodes on two hosts, one dead node stopped all writes

**How it showed.** With `--hosts a,a,b` and the node on `b` dead, large `COPY`s failed, no migration swapped, and writes stopped once the backlog was full.

**Cause.** `ClusterShape.isDurable` wanted copies on two hosts whenever members were on two, whether or not both were up.

**Fix.** It wants two hosts only where there are three or more, which is where the loss of a host is promised. Two nodes are always needed. A
checkpoint still waits for the second host while that has a current replica.

**Test.** `OneNodeDownTest.onTwoHostsTheClusterGoesOnWithOne`.

**Cost.** On two hosts, what is written while one is away is only on the other. The ledger judges loads by this rule, so it holds from feature level 2.
