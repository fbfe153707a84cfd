# D5: one host held a majority of the voters

**How it showed.** With `--hosts a,a,a,b,c`, host `a` acknowledged a write alone, and the write was lost with it.

**Cause.** Five members got five voters whatever their hosts. Likewise, with `a,b,c,a`, the vote of a dead `c` went to the second node of `a`.

**Fix.** Where members are on three hosts or more, no host gets a majority: not at the founding, not by a replacement, and not on the way between
two sets of voters. `ClusterShape.voterCount` is three where five cannot be placed so. A cluster that has such voters moves them by itself, but never down to one.

**Test.** `VoterKeeperTest`.

**Cost.** Such a cluster outlives the loss of one voter at a time, and not of two. With `a,b,c,a` and `c` dead, two voters are left, and both are needed.
