# D5: one host held a majority of the voters

**How it showed.** With `--hosts a,a,a,b,c`, host `a` acknowledged a write alone, and the write was lost with it.

**Cause.** Five members got five voters whatever their hosts. Likewise, with `a,b,c,a`, the vote of a dead `c` went to the second node of `a`.

**Fix.** Where members are on three hosts or more, no host gets a majority: not at the founding, not by a replacement, and not on the way between
two sets of voters. `ClusterShape.voterCount` is three where five cannot be placed so. A cluster that has such voters moves them by itself, but never down to one.

**Test.** `VoterKeeperTest`.

**Cost.** Such a cluster outlives the loss of one voter at a time, and not of two. With `a,b,c,a` and `c` dead, two voters are left, and both are needed.

**What the fix broke.** An earlier release could found `a,a,a,b,c` with the nodes of `a` alone. If the other two first started with this one, they were a majority of *its* first voters, and founded a
second cluster. Where the two releases differ, founding now takes all three first voters, and a late founder of an earlier release's cluster starts as an empty node.
Test: `FoundingDiscoveryTest.twoLateFoundersOfFive…`.

**A bug in the fix.** A coordinator that woke from a pause, already deposed, saw a voter that had joined meanwhile, and threw when it asked for that node's host
(seed 700400 of the storm with long loads). It now moves no voter while it does not know them all. `VoterKeeperTest` has the case.
