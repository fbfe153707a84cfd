# A check of the tests that were replaced after `3e0d3305`

**Problem.** Code for old builds was deleted, and the Debezium reader rewritten. With them went about 220 test methods, counting renamed ones. A replaced test must be as strict
as the old one, and checked by someone who did not write the change. This is that check, of `21bf25e9`.

**Method.** The names of all test methods were compared. The diffs of the simulation's audits and workloads, the rigs, the ledger's tests, `FailingRowsTest` and `promises` were read.
The Kafka and PostgreSQL sources' tests were judged mostly by name, and not line by line.

## Lost while their subject stayed
| Lost | Now |
|---|---|
| A view is built again after its zone's rules change (`OldFolderIT`) | `SemanticsTest`, in the simulation. No test runs two JDKs; the probe K4 does, and passes |
| `Replanning` tries again after a rollback. In the cases that were left, the rebuild of the stores plans all views first, so it began no migration | `SemanticsTest` |
| 80,000 Debezium transactions behind a stalled partition (`CutsUnderLoadTest`, `DebeziumStallsIT`) | `DebeziumOrderIT`, on a real node |
| The same with 250,000, or with 127 partitions; a replanning that is refused, or meets a hold | Not restored |
| The promise of upgrades one node at a time: P55 was reworded, in a list that was frozen | P79 |

## Accepted
| Change | Why |
|---|---|
| P6 ignores backfills from before a conversion | Only `upgrade` sets that time, and steps after it are still judged. The docs say that migrations start over, so P6 does not hold across a conversion |
| `LogRig` logs no digest marks | The old tests see the log that they saw. But no fault test of that rig meets a mark; only `LedgerAuditTest` and real nodes do |
| `Disks.copy` skips `*.tmp` | It concerns the copying, and no assertion |
| `RandomDataflowTest` stops crashing after 200 epochs of a migration | By then the pace is 600 rows, above the 400 at which a dataflow is cancelled, so only the new tiny blocks should get there. Seeds are unchanged, and it now bounds the epochs |
| The storm at the first feature level is gone | Its subject is too. The other storms keep their seeds |
| `WriteAudit` lets later writes win over a `COPY` | Stricter |
| Six expected failures of `FailingRowsTest` now assert the error | Each shows a plan of PostgreSQL's that fails too. The promise was narrowed, and the engine not mended |

## Older probes
On four shared cores at a load of 35 to 100. All 21 of `lost` pass. Of the 41 in `wrong`, 25 ran, and pass. None of `loads` ran to its end.
Two of `lost` could not found their clusters at first, as two runs had been given overlapping ports, and ran again.

## Faults on three nodes
| Fault | Result |
|---|---|
| `--first-start` on the wiped coordinator | It catches up |
| On one wiped node, with one behind and the only holder of 20 writes down | No answer and no acknowledgement until the holder is back; then all rows |
| On two wiped nodes, with the third down, and then up | No answer. Without the flag, and after `vouch`, all rows |
| `rebuild` of a wrong view over 300,000 rows, under writes, with the coordinator killed as it fills; again with all nodes killed | It ends with 0, `verify` finds all right, and none of 513 acknowledged writes is lost |
| A wrong plan, with the coordinator or a follower killed in the check on real keys | Rolled back in three cases of four. A metadata change went live when the coordinator died: [mended](spot-checks.md#a-failover-used-up-the-checks-time) |
| `promote` just as the coordinator dies | It goes live |
