# The tests that changed with the engine

The engine on traces deleted or renamed 66 test cases, and changed many more. Someone who wrote none of it read the changes from `e77b0a81` to `0f6dbca1`,
and asked of each whether it is as strict, and whether a deleted case is still covered. No bug was planted to test the answers. No restored check found a bug.

## Restored
| Test | What was lost | Now |
|---|---|---|
| `ReplicaFilesTest` | After a power cut it asked only for the newest staged checkpoint, which may never be recorded | The last that both replicas confirmed must install and read rightly too |
| `SharedCallsTest` | Deleted, though `VectorCompiler` shares calls in the same way | Both cases are in `VectorCompilerTest` |
| `BufferedWritesTest` | Any new generation ended a try, so two cases saw four restarts, not five | They go on until the fifth |
| The same, under a new coordinator | Deleted | The write hits a resumed backfill. It used to hit in the replay, which three attempts did not bring about |
| `OutpacedTest.norDoesOneWriterOfBothKinds` | Its heavy writes had become regular | Random again |
| `KeyHeadTest.rowsThatWereSpreadLeaveNothingBehind` | Deleted | In `GrowingKeysTest`, with 4,000 rows. 200 rows and their retractions do stay, as such small runs are not worth a merge |
| `ResourcesTest.longValuesAreCounted…` | Only scans were still held to their memory | `TraceTest` holds lookups to it too |
| `ResourcesTest`, `StateModelTest` | 5,000 reads of 50,000, and 400 rounds of 500 | As before |
| `MergePolicyTest` | 6 writes of a row, where 5 had bounded a policy that only tests used | 5.1, as it makes 5.06 |

## Looser, and left so
| Test | How | Why it stays |
|---|---|---|
| `MemoryBudgetIT` | It leaves out mapped run files, and samples every 20 ms where the kernel kept the peak. The whole resident size reached 1,516 MB of a budget of 768 | Those pages are the system's cache, which was not counted under RocksDB either. The kernel keeps no peak without them, so a shorter spike can pass |
| `TableTest` | Scattered updates may leave 5 stored rows for each, where an eighth could be loose | Runs trade that space for fewer rewrites |
| `DamageTest` | Only the scrub finds a follower's rot | Followers no longer merge |
| `SpeedTest`, `ExpressionCostsTest`, `ChangedJoinsTest` | The doubt after a fourfold undercount of disk is 5, not 8. "A little" is 80 ns a row, not 200. Samples have 8,000 rows, not 2,000 | They follow the new cost model |
| `ExpressionCostsTest.theFirstBoundCoversASlowClusterToo` | It passes now, but is told of the few cores | A cluster that is slow for another reason has no test |
| `BackfillTest` | A scan must be unfinished after 198 of its 200 rows, not after all | A piece finds its end without a further grant |
| `OutpacedTest` | 750 orders, not 600 | It needs a build of over 10 s |

`KnownBudgetBugsTest` no longer expects views to be admitted beside one that widens an index, though only constants changed. At seven other rates, from 100,000 to 400,000 rows a second, that bug did not show either.

## The rest
The other changed tests are as strict or stricter, or count in other units (`WindowWorkTest`: 250 rows for 10 pages of up to 31).
The other deleted ones have successors (`JoinMemoryTest`, `SamplerTest`, `DamageTest`, `RandomOrdersTest`), or lost their subject: RocksDB's manifest, layers and the row cache,
the blocks of tables, and pieces of a backfill that epochs applied. With those went `BuildPaceTest`'s bound of 2 s on the lag beside a build.
`LagBesideABuildTest` has that again, for the whole simulated cluster, with the old case's epochs of 100 and 600 ms. All its cases fail if a build makes writes wait for 2 s. It cannot see how a node shares its cores.

## A second review, from `ccd44c92` to `d1c79c83`
Again by someone who wrote none of it. The regenerated golden plans were not read, and no bug was planted.

| Test | As strict? |
|---|---|
| `OverrunTest.aViewThatKillsNodes…` waits for a checkpoint | **No: the wait avoids a bug.** Without it, the view is still set aside after a minute with 2 of 20 seeds; with it, or at `e77b0a81`, with none. `soDoesOneThatKillsThemInTheReplay…` now shows that, and is expected to fail. With two other seeds, and one at `e77b0a81`, the view is set aside twice within 2 ms |
| `VerifierTest` also damaged a shop | **No:** that alone could satisfy the cases that read shops. They damage only sales again, one of them under a stored join, and the lookup has its own case |
| `EveryStepTest.aCancelledRebuild…` adds a read | Yes. The read is audited, and no assertion changed. All 35 cases now pass without it too |
| `ResumeTest`, with two backfills | Yes for its view, whose count is still exact. It no longer pins the other views' rows, of which the struck run reads 36 fewer |
| `BufferedWritesTest.aShortBuild…` | Nearly. It still demands exactly two requeues, and an end. But it allows ten heavy writes before those, and needs four, where it allowed two: a split epoch restarts the backfill uncounted |
| `LarkspurChangesTest` | Looser: a family's narrow copies count once, so copies that pile up would pass |
| `NodeLimitTest`, the median | It bounds rows read, and no longer allocation, which had passed its bound of 3 times by 3% |
| `PlannerTest` | It no longer counts the joins |
| `KeyPrefixesTest`, and the scenarios "on indexes" | The same assertions, but not on the default layout |

The others are as strict, or expect what lookups changed on purpose.
