# A failover on a busy cluster

**Problem.** At the referee's default rate a write took at most 4.5-6.5 s to appear through any fault. On a saturated
machine (5 nodes and the referee on 8 cores, `--rows 5000000 --rate 15000 --checks 0 --faults`) it took 15.9 s, which
breaks promise 2.

**What the coordinator's log showed.** The running epoch (1-2.5 s), noticing the failure (2-3.5 s), a second of waiting
for the dead node to report, and then one replay of 100,000 writes on cold caches (6 s). Writers had been let in all the
while, so the next epochs were long too.

| Step | Worst lag, seeds 89600 and 89603 |
|---|--:|
| As it was (`831065b`) | 15.9 s, not run |
| Writers wait during recovery once 20,000 rows are unpublished; an overlong epoch shrinks the next at once; about one shard a core (`6915f3e`) | 10.2 s, 10.2 s |
| A checkpoint after 1 s of work, not 2; 0.2 s of waiting when only one node is missing (`197103a`) | 10.3 s, 8.7 s |
| Epochs sized for 1 s, not 1.5, so that less is waiting when a node fails (`75e2c4a`) | 8.9 s, 7.5 s |
| The same, on two other machines | 8.6 s, 8.4 s |

**Wrong guess.** The second step was also meant to skip the wait once the dead node's probe had failed. It never did: a
call to a dead node waits for a connection until the node counts as silent, which is later than the wait it was to save.

**Price.** At high rates writers now wait through the replay as well as the election, and checkpoints are up to twice as
frequent. A saturated cluster also holds writers back sooner: the last four runs took 13,854, 13,739, 14,666 and 10,541 of
the 15,000 changes/s, and the referee counts the last as short. Little slack is left on a saturated machine; the 3 s that it takes to notice a frozen node is the next thing to cut.
