# A test of the fixes to upgrades, loads and graph tests

An independent test (model-run) of `74062aa3`, on real processes. The machine was overloaded, so no time was judged. No write was lost.

## What broke
| Bug | State |
|---|---|
| A YAML file that is indented as a whole, or written as JSON, was passed over. Beside one good file, `shunt test` exited with 0; `--audit` reads its tests the same way | Fixed; `UnitTestsTest` |
| A unit test passed with `config: {now: ...}` ignored, or with one of `{N: 7, n: 1}` ignored | Fixed: both are named |
| `data_tests:` or `unit_tests:` in `dbt_project.yml`, which are settings, gave "a list is expected here" | Fixed |
| The judge of P14 left out every part of a transaction that had a warning. So the self-check missed `two_points_in_a_transaction` when it doctored a read during the rebuild: 7 of one record's 88. Rewinding left one more as it was | Fixed: such a view is held to one point of its own. The old judge misses the new `stopped_view_at_two_points` |
| After an upgrade from level 4, while `SELECT` gives `55000`, a new `SUBSCRIBE` gets a snapshot and a mark with the literal's old meaning (1 for 14,001), and no warning up to that mark. The correction follows as a change | **Open.** `SubscribeStatements` warns only before it waits, so the same should hold for a view that is being rebuilt |
| An expected 4.504 equals 4.50 in a `NUMERIC(10, 2)`, and given rows may repeat a primary key | Left: the column's type reads values, and dbt checks no keys |

To see the open one: under `b213ac10`, give a changelog to a count of rows `WHERE at < '2024-03-05T14'`. Kill the node, start this release, and subscribe in a loop, each time up to the first mark.

## What held
- **From level 4,** after a stop and after a kill: rows, a user with a password and a grant, a hold and an index. A subscriber went on from its old position. `INSERT ... SELECT` through a plain view was refused until the view was right.
- **A new node beside old ones** stopped with no file changed. An earlier run had seen a changed file. That did not come again, and its cause is not known.
- **From `f18330ba`,** one node at a time, once with a hold and once during a backfill: no acknowledged write lost, and no wrong read.
- **The probes** of J1, R6, Q4 and Q1.
- **`apply --audit`:** six ways to name a view, a first apply, and a test that cannot run. After a kill of the command in mid-audit, and then of the node, the old version was live, and the same command rolled the new one back.
- **`shunt test`:** a byte order mark with CRLF, repeats, NULLs and spaces. UTF-16 and two documents in a file get a message.

Not tried: sources through an upgrade, ST1, a change that is admitted and cannot keep up, the backfills' floor on disk, and new siblings of J1, R6 and Q4.

## The changed tests, by reading
| Test | Verdict |
|---|---|
| The copies of R2's and R9's probes | R2's is stricter: it reads from the first new node on, whatever the state says, and demands the right end. R9's differs only in how it upgrades. Both pass, and both fail on `f18330ba` |
| `redo.py` | Sound: one row more than the changelog's, or an earlier loss, is blamed. It trusts the coordinator's log. Rows that were logged in the 2 s before a view is shown finished can be excused twice |
| `CostModelTest`, `EstimateRig`, `RemediesTest`, `KnownBudgetBugsTest`, `CatchUpTest`, `CrowdingTest` | As strict: new signatures, and one reworded message |
| `AgreedClockTest`, `RestartsTest`, `FailingRowsTest`, `StaleCatalogTest`, `MendedReadingTest` | Only cases of running at level 4 went |
| `SemanticsTest`, `ReleasedBackupsIT` | Stricter |
| `ReleasedFolderTest` | As strict: it leaves out the new fixture, as it does the two before |
| `MigrationAudit` (`7d3e4872`) | The audit was wrong: it took a request's edits at its beginning, and so had it undo a swap that came while it was planned. It is looser only if a swap falls between sending and beginning, where the cluster may now have taken any version of that span, as a client cannot tell either. Edits that none explains are judged as before. Seed 12 was not replayed |
| `UpgradeIT` | **Weaker.** That an old literal's view is built again still matters, and its test on real processes went with no successor; `SemanticsTest` simulates it. No test names `OlderPeers` or its message |
