# A voter forgot a change of voters, and committed entries were lost

## What happened
The promise check's scenario `zones` (seed 1901) saw an `apply` succeed, and later reads show the old version. The entries might as well have been acknowledged writes.

1. Nodes 1 and 4 were killed. Node 1 had led, and had entries that nobody else had. The voters moved from 0, 1, 2, 3, 4 to 0, 1, 2, 3, 5.
2. Node 1 came back, and caught up. It went on using the old voters.
3. Nodes 0 and 3 were cut off. Node 1 won an election with 2 and 4, and overwrote two entries that 0, 3 and 5 had committed.

## The cause
Ratis 3.3.0 takes an append's configurations before it writes the entries. If they conflict with the end of its log, it truncates that, and drops every configuration from there on, the new ones too.
It also drops those beyond the end of a repeated append; that path was only read. `3e0d3305` has the same version of Ratis.

## The fix
`ConfigurationGuard` compares Ratis's voters with its log after each such append. If they differ, the voter is closed before it answers, and reads them from the log as it opens. It asks for no votes in between.

Sending the conflicting entries first does not help, as the first of them can be the configuration. Reopening after every truncation would restore the ledger at most elections.
