# What a change costs before it does any work

*Scans no longer take turns with writes. Only attaching and applying the results of [bulk backfills](../ARCHITECTURE.md#one-migration) does.*

**Problem.** Twelve of Larkspur's 14 changes do little work, yet at 5M rows and 60,000 changes/s the 14 took 25 s. We
stamped the time at each stage of `apply`, on five nodes under traffic. A small backfill, which took one epoch, spent:

| Stage | Time |
|---|--:|
| The launcher and the command, until its request was with the coordinator | 450-700 ms |
| The request, sent twice; the plan written to the log | 100-200 ms |
| Waiting for the running epoch | 0-300 ms |
| The fill's epoch, nearly all of it the writes that it carried | 150-480 ms |
| The checkpoint | 80-200 ms |
| After the swap: the running epoch, and then one under the new dataflow | 300-700 ms |

The machine was overloaded, so the figures show proportions. [Start-up](command-start-up.md) has its own entry.

**Wrong guess.** We expected the forced checkpoint to be the largest part, and had sketched a swap that does not wait for
it. That would have put a fill into the replay after a failover, to save the smallest item. It was not built.

## The swap needs no epoch
The epoch that finished the fills has every store of the new version, and for a metadata change every epoch has. So the
swap's own log record now moves the frontier to the new version (`ClusterState.swap`), and an epoch that was under way is
published as the new version too. A reader sends the shapes of its stores with each scan, as a shard may not have seen
the new dataflow yet. A new table, a failover or a rebuild's way back still waits for the next epoch.

The simulation found one fault in this: a held version's readers were sent the old shape of a table that had gained a column.

## Fills and writes take turns
A fill's piece used to ride in an epoch of writes, and was grown until that epoch took 0.8-1.6 s. So the smallest fill
paid for a whole epoch of writes, and so did every piece that was too small, and every hand-over from a scan to its spool.

| | A write waits | Fills' share at a lag of 1.8 s (reasoned, for write epochs of about 0.5 s) |
|---|---|--:|
| Pieces ride with the writes | two whole epochs, pieces included | 50% |
| They take turns (chosen) | two write epochs and one turn | 60% |

The turn comes first, so a fill of under a turn waits for no write. That also gives the pace a clean measure: an epoch's
time is now either the fills' or the writes'. Only a plan that adds checks must still take the writes up to its start,
since a failing row that was written before `apply` has to roll it back.

One thing got worse. A fill that is held to a small share drained its spool at the pace of its scan, and `CatchUpTest`
took 39 s where 18 were estimated. A drained row now counts for a quarter of a scanned one.

The times before and after, on a quiet machine, are in [earlier-benchmarks.md](earlier-benchmarks.md).
