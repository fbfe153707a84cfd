# A test of the promises and of the changed tests, at `12bd7584`

An independent test (model-run). It read the promise check's records, and the tests that changed since `c1ad8fcb`. It found no wrong answer and no lost write. It ran no test again.

## The promise check
Seed 27183, beside other tests, at a load of up to 149. **50 of 52 held, one was broken, and one missed a part of its case.**
The scenarios that held had 77,117 transactions, 102,023 reads and 640 changes. The worst lag was 8.5 s, and the worst wait to write 6.6 s.

| Scenario | What happened | Cause |
|---|---|---|
| `busy_link`, **P49** | The capped node was called slow after 7.1 s, where the bound is 6 | The judge is right. The node counted as silent after 2.8 s, and lost its shards then. It was called slow only 0.7 s after its return. [That order is known](../busy-links.md). Of the new commits only `4e6c0c9d` touches that path, and nothing points to it. The 10 s are not measured in this part |
| `borrowers` | The kill of the leader was not tried. All that was judged held | Probably its aim. A follower did scan, for 0.3 s of a migration of 2.4 s, and the scenario counts loans only once the status shows rows |

The other five faults of `borrowers` each hit a follower in mid-loan: its log has the start just before the fault, and the end only after it, or never.

## Found in the logs, and judged by no promise
| | What happened | Cause |
|---|---|---|
| **A check passed its time limit** | Change 5 of `borrowers` was built in 8 s, and went live after 183 s. The sample compared neither of its two views, and the check on real keys then took 174 s. `SpotCheckRun.timeForScans` allows the estimate's bound, which was 39 s | **Fixed.** The limit interrupts the thread, a remote scan turns that into an error and clears the flag, and the check took the error for "undecided" and went on to its next, dearer attempt (`SpotCheckTest.itEndsWithTheFirstScanThatIsCancelled`; found by reading, and the scenario was not run again). Both views came out decided. The check began during a cut link, and a handover came 3 s in. The filter is costly on purpose. Of 24 such checks, the next longest took 2.1 s. `5fce58b9` changed this path, but the release was not tried |
| **The warm-up often stops early** | 40 of 84 ended with "too much work". 23 ran to their end on the node's own rows, 18 on made-up ones, and 3 gave way to leading | `Practice.MOST_ENTRIES_FOR_A_ROW`, from `8d8d2113`, was passed as steps, of which an entry takes 16, and a graph got no more for having more stores. **Fixed:** it now has an epoch's own limit (`EngineWarmUpTest`) |

## What the check does not show
- Its views have no `DISTINCT`, percentile, stacked windows or join on a range. So no real node failed under those new stores here.
- P6 held in all 722 checks. But `redo.py` still allows a second backfill only to a running sum and a changelog, so a limited ranking can be blamed wrongly again.
- **P76 was weakened** from "on real keys" to "on a sample of real rows or on real keys".

## Tests that are less strict
| Test | What changed |
|---|---|
| `PaceTest`, now `WindowUnderTrafficTest` | As strict or stricter where nodes measure their work, but for the first four epochs, in which writers may now be held. **At level 5, only two of six cases are left.** When barriers double there, 35% of writes may be held back, where the bound was 1% |
| `BesideALoadTest`, `CostlyLoadTest`, `FailoverAtFullRateTest`, `LoadsSideBySideTest`, `SlowedWritersTest`, `FortyMachines` | The same costs and limits, but the simulation now tells the window exactly which time is work |
| `LeadersMoveBackTest` | A cold node leads within 20 to 25 s, where it was 10 to 15. That follows the product |
| `BuildPaceTest`, now `ScanPaceTest` | A pace may fall short by 10 rows of 8,000, where it was 1. That the other migration keeps its full grant is no longer asserted |
| `BackfillGateTest`, now `CreditsTest` | A late epoch stopped backfills for a time. Now they keep an eighth of the cores, by design |
| `LeaderBalancerTest`, `UnevenMachinesTest` | Deleted with the balancer. `BorrowedPiecesTest` covers a weaker machine's scans. Nothing takes over its epochs |
| `LarkspurChangesTest` | Exclusions count as one store with their family's copy, so they can add state unseen |
| `LiveLayoutTest`, two cases | One takes `max` for `count(*)`. The other moved to `ForkChoiceTest`, with a descending order and one numbering of three |
| `RowCountsTest` | A view that the sample compared is then read only by key, as in the product |
| `RandomStatisticsTest`, which is new | "No window" came to allow any whose calls have the parameter `true`. Answers are still compared with PostgreSQL's |
| `WriteWindowTest`, which is new | Answers wait from a stall of 4.5 s, where it was 4 at first. That follows the product |

## Tests that are as strict
| Test | Verdict |
|---|---|
| `PartSizeTest`, `FortyMachinesTest` | Stricter: four cases are no longer expected to fail |
| `LagWindowTest` | Both cases are in `WriteWindowTest` |
| `DivergentLogsTest`, at `ed0a9f67` | One more write before a disk is copied, and the same assertions |
| The other tests that lost lines | New signatures, or wider inputs. Golden plans and row counts were not reviewed |

## Afterwards
`SourceSplitIT.aTopicThatKafkaLacksIsNotAdded` failed once. It applied its change while the broker was still starting, and the question for the topic gave up after 5 s, so the table was added, as for any origin that cannot be asked.
It now waits for the broker first, with the same assertions. Whoever read the failure also changed the test.
