# The bugs of 0.6, and those found since

IDs such as T1 and K13 are those of the reports on `2a98fe00`. IDs that begin with A, B, R, V, W or Y are of later independent tests (model-run).
[Older files](0.4-to-0.6.md) use the same letters for other bugs. The [known issues](../../docs/known-issues.md) describe each open bug.

## Open
### Lost data and wrong answers
| Bugs | State | Test that is expected to fail |
|---|---|---|
| A part of V2 | [While an upgrade is unfinished or held,](test-of-the-first-fixes-of-0.7.md) a query, and so an audit, is not warned of a stopped source. Writes are mended | None |
| W4 | [An Avro column becomes NULL](test-of-the-fixes-of-avro-and-tables.md) if its producer goes back to an earlier schema, or just after the upgrade | For the second |
| K7 | [A row whose change was rejected](../whole-and-current.md) passes for current | Yes |
| The edits of followed tables | [The swap does not wait for the reading,](../edits-of-a-followed-table.md) as it should. Reads warn meanwhile | None |
| A part of T3 | [A counted row can come back](topic-read-again-over-totals.md) after the retention's column and the key have both changed | Yes |
| K10 | [Clocks that are wrong as all nodes start](first-retention-after-a-jump.md) are believed | Yes |
| K13 | [Out of the compose file.](losses-that-no-copy-can-mend.md) The fix that is left would stop scripts that restart nodes with the flag | Yes |
| K11, K14 | [No fix is possible](losses-that-no-copy-can-mend.md) | None |
| K20 | `age()` in a repeated hour. Not fixed: it needs a new function, which an unfinished upgrade could not plan, and every such view planned again | Yes |
| Parts of U2 and K26; W7 | [An audit's last moment](audit-saw-other-holds.md), [some stale manifests](stale-dbt-manifest.md), and two lax comparisons of unit tests | None |
| K3, K4, K6, K8; K17 to K19; K21 to K24; K27 to K31; U8, U9 | Not tried yet. Nor were 0.6's other rewrites searched for premises like E1's | For K18, K21 and K27 |

### The rest
| Bugs | State |
|---|---|
| A zone's return | **New, and probably a regression of the trials:** [a lag of 22.7 s on forty machines](../where-the-time-goes.md#the-faults). No test |
| The promise check's five | **New:** [lags of up to 12.5 s, and catch-ups of 34 and 89 s,](../promise-audit.md#2027-01-10-all-of-it-at-fc4f46f7) under faults on crowded cores. No tests |
| L3, K46, K50 | [In part.](each-try-had-its-own-limit.md) L3's probe passes, with 7.4 s where 5 are asked |
| F4, K53; K45, K51 | In part: [the choice comes first](catch-up-thrown-away.md), but on forty machines the catch-up ran out of memory; [three cases still give `55000`](no-point-to-freeze.md); [views that a migration uses](parts-shrank-in-vain.md) |
| F2, K37; F8, K36; K42; K66 | In part: [a lost zone on capped disks](failover-lands-cold.md), and writers' 32%; [the slow start](writers-held-by-one-machine.md); [a full link](judged-by-a-small-test.md); [a rare key](backfill-fills-the-disk.md) |
| W6; a part of R6 | Two reverts are refused, of which W6 is a regression that we keep for now |
| A1 to A3 | [Not tried](found-at-the-start-of-0.7.md) |
| E2 to E6, H1, H2, L5 to L7, L9, Z4, Z5, F6, F9; K32 to K80 unless named here | Not tried yet |

**Many open bugs have no test that is expected to fail;** the known issues say which.

## Fixed
| Cause | Bugs |
|---|---|
| [Acting on a partial answer](../whole-and-current.md) | [N3, N6, N7, D2, K1, K2](acting-on-a-partial-answer.md); [N10](whole-table-passed-for-a-first-copy.md); [D1](budget-waited-for-its-own-copy.md), narrowly; [V3](test-of-the-first-fixes-of-0.7.md) |
| [Expiry](../expiry-rules.md) | [T1, N2](table-ahead-of-its-totals.md); [T2, T11](retention-on-a-followed-table.md); [T7](rows-expire-as-the-clocks-change.md); [T10, N11](frontier-left-behind-by-a-swap.md); [T12, X4](totals-left-partial.md); [N9](first-retention-after-a-jump.md); [O3](given-up-restore-expires-rows.md); [D3, D4](expiry-outgrows-the-heap.md); [T13, V4](open-delete-stops-expiry.md); [T3, C1, N1](topic-read-again-over-totals.md) |
| Upgrades | [O1](swap-split-a-mixed-ledger.md); [O2](prose-locked-the-graph.md); [O4](old-release-misread-a-file-backup.md); [O5, R3](new-sql-under-a-held-upgrade.md); [V1, V5](test-of-the-first-fixes-of-0.7.md) |
| Changes of tables, and reverts | [X3](split-kept-one-of-two-equal-values.md); [N4](keyless-split-lost-its-link.md); [N12](new-type-cut-a-time.md); [U1, U10](move-from-a-missing-table.md); [R7](revert-of-a-split.md); [K16](namesake-replaced-a-new-view.md); [R1, R2, R4, R5](reverts-went-by-names.md) |
| Copies and snapshots | [K12](files-deleted-without-a-snapshot.md); [K15](unread-copies-counted.md) |
| [Edits of a followed table](../edits-of-a-followed-table.md) | [T4, T6, T9, C2, B1, B2](key-of-another-type.md); [T8, C3, B3](widened-float-stayed-rounded.md); [T5, C5, C18](tombstone-after-an-edit.md); [C10](rounding-after-narrowing.md); [C11](fill-from-a-rejected-record.md); [C8](new-column-went-live-uncompared.md); [B4, B5](reading-again-hid-a-gap.md); [W1, W2](compacted-topic-passed-for-whole.md) |
| [Avro](../avro-schemas.md) | [C6, C15, X2, N8, K5](avro-fields-that-leave-or-change.md); [C7, C14](avro-values-read-wrongly.md); [C12, C13](avro-import-key-and-defaults.md); [K9](sink-keys-of-another-schema.md); [W3](test-of-the-fixes-of-avro-and-tables.md) |
| A source's copies | [X1](slot-moved-during-a-copy.md); [C4, C16](nullable-key-at-the-origin.md); [C9](zero-date-without-schemas.md); [C17](copy-ended-by-a-clock.md) |
| Windows | [E1](month-on-a-reversed-stack.md) |
| Checks that passed for nothing | [U2](audit-saw-other-holds.md); [U3](audit-skipped-ephemeral-models.md); [U4](unit-test-lost-joined-rows.md); [U5](dbt-deleted-comments.md); [U6](audit-ended-a-colleagues-hold.md); [U7, X5, X6, K25](unit-tests-that-checked-nothing.md); [X7, X8](unit-tests-of-seeds-and-versions.md); [F7](verify-judged-without-grounds.md) |
| [A cold node](../leading-when-ready.md), [a full disk](../one-account-of-the-disk.md) | [F1, Z1, L8](cold-node-stops-all.md); [F5, Z3](copies-fill-a-disk.md); [Y1, Y2](returning-node-without-room.md) |
| [A warm failover](../landing-warm.md), [judging by work](../judging-the-work.md) | [Z2, F3, L10](failover-lands-cold.md); [K39](judged-by-a-small-test.md) |
| Reads that did not say so | [A4](late-read-was-silent.md); [a stopped source that tried again](stopped-source-flickered.md) |
| The rehearsal | [A window that read a hash](hashes-in-a-stack.md) |
| [A heavy write](../one-deadline.md) | [S1](ranked-facts-keyed-by-a-dimension.md); [L1, L2](each-try-had-its-own-limit.md); [N5](spilled-changes-read-back-at-once.md); [H3](no-point-to-freeze.md); [L4, L11](parts-shrank-in-vain.md); [K52](outpaced-for-ever.md), at the cost of waits over 10 s for heavy writers |

## What has been checked
| Independent test (model-run) | Found |
|---|---|
| Of 0.6: histories under faults, on three and five voters | A1 to A4. No lost write or wrong row in about 5,900 transactions, 35 faults and 7,563 comparisons with PostgreSQL |
| Of 0.6: clients and connectors | B1 to B5, all wrong rows in sources' tables. All are fixed |
| Of 0.6: the operator's tools | R1 to R7: two losses, a wrong answer, two rights and two stops. All are fixed but a part of R6 |
| Of the fixes of partial answers, expiry and upgrades | V1 to V5, two of them regressions. V2 is open. Rolling upgrades from 0.5 and 0.6, with ways back, lost no write |
| Of the fixes of sources, tables and checks | Six, four of them regressions; W1 lost rows. W4, W6 and W7 are open |
| Of the fixes of cold nodes, disks and heavy writes | Y1, a regression, and Y2, which is open. It tried no disk that was really cold, and hardly reached a write's allowance |

No independent test has tried the fixes of V1, V3, W1 to W3 or Y1, though its finder's script passes for each.

At `8800c3a5` all 71 runs of the probes of the kinds lost, wrong and crash pass, with O2 to O5, N10 to N12, U6, D1, C15 and C16 among them, and so do their controls. `./shunt demo` ends well.
The probes of S1, L1, L2, L8, Z1 to Z3, D3, T13, X7 and X8 passed once each, on their fixes' own builds. The controls of Z1, Z2 and L8 were not run.

[The last promise check](../promise-audit.md#2027-01-10-all-of-it-at-fc4f46f7) held in 49 of 55 scenarios. Five broke a promise of time, and may be regressions.
The referee has given no verdict on 0.7.
`PromisesIT` has twice broken the 10 s on a crowded machine that had about half its time stolen, the second time with 10.02 s.

**Not run:** the referee on `parcels`, the 300 new seeds of the sources' random series (22 were), `soak-sources`, the 1,000 seeds of random edits, and the count of rows read against 0.5.
[The first fixes cost no speed that shows](../cost-of-the-fixes.md#the-first-fixes-of-07). No independent test has tried anything after `bfa35823`: the speed work, standbys, the judging by work, or the new catch-ups.

**Not seen to fail without their fixes** were the tests of the checks' row above, and of D2, N10, K9, T10, T13, V1, V3, V4 and Y1. K12's was expected to fail before. The others were.

### Tests that changed
The independent tests read the changes to existing tests, and found these weaker:

| Test | How | Since |
|---|---|---|
| `CopyLimitsTest` | It lost the case of a copy that replaces a replica, which let Y1 through | `RoomForCopiesTest` has it |
| `SourceTableChangesIT` | A topic under a new key no longer loses its old records, which let W1 through | `EditedTopicIT` has both kinds of loss |
| `AvroIT` | Some records gained a field, which hid W3 | `AvroRecordsTest` has it |
| `FirstCopyIT` | "No warning" became "no warning but that of a stale source", which it does not demand | `PartialAnswersIT` demands it |
| `LostUpdatesTest` | Its view is stopped by a rebuild, and no longer by a heavy write | It has both |
| `CacheWarmerTest`, `LeadersMoveBackTest` | A range of bytes for an exact count; nothing covers a warm-up that never ends | Both are back |
| The audit's `Link` | A false warning of a stale source or of `FLUSH` no longer fails it | Not mended |
| `OneNodeSlowTest`, `BusyLinkTest` | A slow node now hands over, and has 13 s to lose its shards where it had 10, 11 for 6, and 7 for 5. Both still demand the 10 s, and only the first that nothing is replayed | Not mended |
| `BorrowedPiecesTest` | Any node that has borrowed may lend, so needless lending passes | Not mended |
| `CostlyLoadTest` | One case gives a round up itself, and so no longer shows that the coordinator would | Not mended |
| `OutpacedTest.itEndsThenToo` | It passes unchanged, but bounds no writer's wait | A known issue |
| `SimulatedCache`; `EditedUnderWrites` | The first models reading around, which eases `ColdDisksTest`. The second upgrades from levels 5 and 6 to 7, and no longer from 5 to 6 | |

## Leads
- **Cold nodes.** The shards that are due to a node can change several times within seconds, and it reads them again each time. A planned stop does not wait for the reading. A new coordinator forgets who was resting. `Trial` and `FailingDisks` keep timers of their own.
  Homes are still placed without a look at free disk, and loads' files and spills are outside the account. Z3 with `--migration` once lagged by 23.6 s around a change of coordinator, on crowded cores.
- **For heavy writes.** A gathered array is still the key of a `MAX`. A view that is always too dear should stay behind, and not take an allowance at each turn. A restarted node once logged "Make room on this node's disk" with 66 GB free.
  No simulation reaches `Deadline`, as their epochs are charged outside the engine.
- A sink with an unproven key was still starting 128 s after a restart, over 500,000 rows. A transaction that began after an `apply` twice got a needless `40001`.
- Another time zone under a `TIMESTAMP` retention with totals may leave the frontier hours ahead. Just after a reverted removal of a retention, an old row was once accepted.
- A backup at a swap may pair one version's graph with another's source record; 17 timed tries missed it. A restore does not renumber `positionBeforeReset`. A plain `revert` passes over a `rebuild`.
- An Avro schema whose references lead to two versions of one subject is unreadable. A column that is added without a fill leaves due rows with its default.
