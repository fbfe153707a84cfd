# One robbed or stalling machine held all writers (F8, K36)

**Found by** an independent test (model-run), and by every run of the benchmark on forty machines.

**How it showed.** Writers had 3 to 92% of their rate in the worst 10 s, with no fault injected. After the first build they fell up to 17 s behind.

**Cause.** The write window took all of the busiest node's time for the cost of the rows, with its stalls and its waits beside a backfill. [A false alarm](judged-by-a-small-test.md) also sent all shards back to a checkpoint in the writers' first seconds.

**Fix.** [`LastingWork`](../write-window.md#stalls-and-backfills), and no move for a canary alone. It is partly fixed: writers still start slowly while all is cold, and are still held if one node's epochs take over 2 s. The figures are from the simulation.

**Test.** `FortyMachinesTest.writersHoldTheirRateOnMachinesThatAreRobbedAndStall`.

**Cost.** Beside a backfill a failover can have more to replay, by up to 1.6 s in a model with a node that is both robbed and saturated.
