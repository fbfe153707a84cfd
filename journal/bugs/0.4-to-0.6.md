# The bugs of `b213ac10`, and those found up to 0.6

This is the list as of 0.6. [README.md](README.md) has what has happened since.

IDs such as U1 and K24 are those of the reports on `b213ac10`. Older files in this folder use the same letters for the findings at `40f579d`; [the journal's index](../README.md#bugs) lists those.
IDs that begin with N, G or M, or look like H2-1, are of later independent tests (model-run). The [known issues](../../docs/known-issues.md) describe each open bug, and name its test.

## Open
### Lost data, wrong answers and rights
None of these has a test that is expected to fail, but for D3, K49, K54 and a part of K11.

| Bugs | State |
|---|---|
| K6, K7's unlogged writes, K8, and I4's bounds | [Found only after the row has landed](what-no-record-tells.md) |
| K11 | Fixed in part. A view [can still be too large to compare](large-view-went-live-uncompared.md). The planner's conditions without a witness [are only argued](../forcing-conditions.md) to be harmless |
| K54 | Fixed in part. A view that is much like [one that a colleague has created](fresh-checkout-replaced-an-edit.md) equals an edit of it, so we see no further fix |
| K2 | A window of about a second stays after a client's own timeout. [No design can close it](../leases-on-requests.md) |
| K3 | A start at which every first voter's folder is empty equals a real first start, so we see no further fix |
| K16, K17, D3, O1 | What happened under `b213ac10`, or what no survivor knows, was never recorded. A sole node whose disk is too full for a snapshot can still need its backup |
| K49, K53 | A node on loopback is not checked; demanding that broke programs that give only a password, and was undone. Behind a proxy, a client can delay first logins |
| The pool | The node's own work [is outside the pool](../one-memory-pool.md) |

### The rest
| Bugs | State |
|---|---|
| K26 | [Fixed in part](heavy-write-holds-up-all-views.md). Left are rows that cost far more than those just before them, and many costly views side by side on too few cores |
| K29, K33, K35 | [Fixed in part](lag-on-busy-cores.md), and for a fault on busy cores only in the simulation: real nodes still lagged by up to 20.6 s. K35 was never traced, and K29 not run again on forty machines |
| K27 | [Fixed for a widened column](tables-wait-for-a-second-copy.md), unless the source has a `connector`. After DDL we see no fix that keeps transactions whole |
| S3-7, F4 | [Fixed in part](needless-stops-of-debezium-sources.md). A group that returns to a block of GTIDs with under 1,000 left still stops its source |
| K39 | Fixed in part. On overloaded cores [one rebuild kept no row in seven generations](../promise-audit.md). The fix's own pause of scans may have slowed it. `ResumeTest` shows generations that are shorter than a checkpoint |
| K41, T2 | [Fixed in part](conversion-starts-migrations-over.md). A converted change keeps its share and its limit on disk, but still starts over |
| W2, W3 | [A hold is now freed, and not rolled back; W3's fix was undone](admitted-change-rolled-back.md) |
| K32, K45, K46 | Fixed in part. Left are [the time with both versions](admitted-change-held-writers-back.md), a patch that fails with no join, ranking or window below it, and [a hold between two checkpoints](uncounted-key-passed-max-disk.md) |
| K18, K25, K44 | Fixed in part. What is left has a test that is expected to fail |
| K24, K30, K34, K36, K42, K43 | Fixed, but for remainders that their files name, of which those of K34, K36 and K43 have tests. K34's report of 0 kB/s was never traced. [K30's second fix](long-replay-after-a-restart.md) was not run again on cores as crowded |
| K12, T4, W4 | [Fixed in part](subquery-failed-for-unused-rows.md): all nine forms of T4 answer. Subqueries whose error cannot be carried without a product keep their guards, and an order that decides no row is still not evaluated. **The fix has two regressions, which we keep,** as a view that cannot be read was worse: [a refactor that is now a backfill, and a bad row that reaches all outer rows](../carried-failures.md) |
| K47, T7 | [Fixed for cores that have been measured](first-change-late-on-slow-cores.md). The rest, and T7's original input, are expected to fail |
| K48 | [Tried](changes-that-fit-are-refused.md). Each way that we found would pass a budget |
| O2-8, P2-5, R3-9 | Costs of fixes that we keep: a sink whose columns changed under `b213ac10` while its broker was away needs a reset, a small node refuses some long statements that it ran before, and [crowds on long rows wait for minutes](waiting-scans-kept-long-rows.md) |

K10 was fixed before. K21, K50, K55, K57 and the first half of K58 are not bugs. Nor is M10: a broken link may have led to a folder of definitions.
Nor is it one that a plain `revert` is refused after a migration of only sources: it would otherwise undo an earlier migration than the history's last.

### Leads
- A ranking's table [was read again after a failover](../promise-audit.md), though a checkpoint held its rows (cq). That was most likely for its check, which the log now tells apart.
- A node ended twice, and its log was not kept. [A race that fits both cases](migration-ended-while-its-swap-was-decided.md) is fixed, but is not proven to have been the cause.
- A pause of all nodes counts towards a transaction's allowance, and another table's cheap views may be set aside with it. A node that is reached only through a third is not told when it may stop.
- The check for MySQL's lost commits sees only each server's highest GTID. A name that is dropped while an `apply` is being planned may keep that grant. Long rows that are not yet in a file are read without a turn.
- Beside hot rows and repeated `COPY`s, a `DELETE` outside a load once waited 9.5 s.
- A keyless table is compared in one transaction, of 5 s for 150,000 rows.
  A quiet MySQL source without heartbeats once said `fresh`, which is right for 10 s after a transaction. The comparison rightly stops at MySQL's `YEAR` 0000, which Debezium sends as another number. A date in the year 0 was not tried.
- After a failover, two promotions read 685,000 rows where 486,000 were needed, and `history` called under 8,000 redone. A paced hold that was admitted on an empty table may have no pace when it is promoted.
- An incremental macro that has `{{ this }}` only in a comment may pass the check of dbt's filters. **The last fixes for dbt were never run with dbt itself,** whose adapter for PostgreSQL could not be installed.
- `diff` once said that no version was held, just after an `apply --hold` that probably changed nothing. On overloaded cores a rebuild beside heavy writes and faults had not ended after 200 s. Just after `upgrade --finish`, a node of `b213ac10` briefly coordinated before it stopped.
- A conversion may mishandle a linked `log` or `shards`. The scrub does not read the log. A source's lag goes by one node's clock.

## What has been checked
| Independent test (model-run) | Found |
|---|---|
| Of `b213ac10`: histories against all promises, clients and connectors, and operators' tools, for about 50 minutes each | 22 different bugs: N-H1 to N-H5, N-C1 to N-C9, N-O1 to N-O10. N-H4 is N-C8, and N-O2 is N-H3. U8's fix mends N-O7, and R1's N-O9 |
| Of the first fixes: merges, declarations, sinks, sessions, queries, sources and storage | 33, about half of them regressions: G1 to G10, M1 to M9, N-S1 to N-S7, N-R1, N-R2 and five in sessions |
| Of `b2f03edc`: histories against all promises, the core, and operators' tools, for about 50 minutes each | 19: H2-1 to H2-6, V2-1 to V2-5, O2-1 to O2-8. All are fixed but V2-5, which is now a listed difference, and O2-8 |
| Of the pool, rights, times and patterns | P2-1 to P2-8, five of them regressions |
| Of looking at the origin | S2-1 to S2-10. The tester saw each pass afterwards |
| Of large transactions and catching up | L2-1 to L2-3, one of them a regression |
| Of restores, vouches and the upgrade | D2-1 to D2-3, one of them a regression |
| Of `8c36e1e0`: histories against all promises, sources and sinks, and rights and limits, for about an hour each | 21: H3-1 to H3-3, S3-1 to S3-8, R3-1 to R3-10. All are fixed. Their leads gave R3-11 to R3-13 |
| Of the fixes of sources, packed values, planned stops and the planner | Three, one of them a regression. S3-5's first fix had missed its usual timing. All are fixed |
| Of admission and holds | Five, four of them caused by the fixes. One fix was undone, and the other finds are fixed, one in the simulation only |
| Of the lag window, relays and saved progress | [L3-1](grant-is-late-after-a-cut.md) and [L3-2](first-large-transaction-had-no-allowance.md), which are fixed |
| Of `19af1615`: histories against all promises, clients and connectors, and operators' tools, for about 55 minutes each | Ten, all fixed: H4-1, C4-1 to C4-5, and O4-1 to O4-4. Four gave wrong answers, three ended nodes, and none lost a write |
| Of the fixes of holds, conversions, folders and sources | Four, one of them a regression. All are fixed but F4 |
| Of the fixes of subqueries, late rights, users and memory | Five, four of them regressions. Two of those are fixed only in part. About 60,000 reads of views equalled PostgreSQL's |

Six rolling upgrades from `b213ac10`, on three and five nodes with kills and ways back, lost none of 18,845 acknowledged writes and gave no wrong read. The last two were to `c87291b4`. Their times were not judged.
The folders and backups of all four releases opened whole, but for the folders of `165e749`, which are refused by name.

No independent test has tried the fixes of P2-3, P2-7, P2-8, L2 and D2, or those of H3-2, H3-3, R3-4 to R3-13, L3-2, K23, K32, K34, K43 to K46, N-R1, N-R2, the remainders of D1 and D3, the wiped founder, and resumed rounds.
With the fix taken out, the tests of these bugs of sources were seen to fail: I1 to I18; K4 to K9 and K22; S2-3 to S2-8, and S2-1's table without a key. I2, I8 and I18 share one test, which fails at its first table. S2-2, S2-9 and S2-10 were not tried.
Not run without their fixes were `CrowdedNodeIT`, `UpgradeIT`'s case of mended calls, the dbt filter's, D2-2's or D2-3's.
Checking a waiting load's copies again and giving a node's number a new address have no test in the build.

Half an hour of uneven writes with kills gave no false stop of a source, for PostgreSQL and for MySQL with and without GTIDs. That was before the fixes of S2-1 to S2-10.
Nor did `scripts/soak-sources 30` once all types were compared: 36 kills and 108,000 transactions. One of its MySQL writers had deadlocked, so that run ended before its last comparison of the tables. A second run, of 22 minutes and 27 kills, ended with equal tables.
At `1779c55a`, the last commit that changes behaviour, the demo ends well, and the 28 probes of sources and the 51 of reports pass. Those ran as copies that declare the login, and give MySQL's connector `enable.time.adjuster=false`.
Of the 77 other probes, 76 pass at `84b1a0e7`. A6's waits for a call that `apply` no longer makes; `late_sources` of the promise check replaces it, and fails at `b213ac10`. At that commit, random edits were clean on 500 new seeds.
Of the 138 older probes, 130 pass at `c87291b4`. Six cannot run, as below. M16's is now refused as K54 demands, and passes with `--overwrite`. K2's overran its 45 s on overloaded cores, and took 15 s at `1779c55a` on idle ones.
`./check --all` ran at `a9911c3c` on a clean clone with an empty Maven cache. [One test failed](one-look-missed-a-closed-client.md).

[The promise check's runs](../promise-audit.md), [what the fixes cost](../cost-of-the-fixes.md) and [the weakened promises](../weakened-promises.md) are recorded apart.

### Tests that changed
T8: `DebeziumOrderIT` now has successors to `DebeziumStallsIT`'s cases of a new column, of emptied partitions (one of which was expected to fail, and passes) and of changes that have expired. Those of timers and of `filtered` have no subject any more. Its backlog is still a third as long.

The independent tests above read the changes to existing tests, and found these **weaker**:
- `DebeziumOriginIT`'s four expected failures now pass with a stop after the wrong row has landed. The offset's case starts over, up to three times, if the source stops for the restart instead.
- `DebeziumCrashIT` no longer kills Connect while that has emptied its file of offsets. The case that replaces it has made-up records.

`MySqlDdlTest` now expects a list of new columns to pass.
What `SuspectDiskTest`, `CostlyLoadTest` and `SetAsideRebuildsTest` had lost is covered again. `WriteAudit`, `ReadAudit`, `MigrationAudit` and `Outpacing` allow what writes beside loads and catching up now do.
[Three simulations rested on luck](simulations-rested-on-luck.md).

An independent review (model-run) read the changes to these from `b213ac10` to `19af1615`:

| Test | As strict as before? |
|---|---|
| `promises/checker/redo.py` | Stricter. It has the rules from before T1 again |
| `BufferedWritesTest` | **It was not:** where three cases had counted four or five restarts, one heavy write would do. They again need five writes, and two failed epochs; after the second a migration stays behind |
| `RestartsTest` | **It was not:** a rebuild's restart was put into the log by hand, so nothing had a heavy write cause one, as it does during an upgrade. A new case runs at feature level 4. That a hold began is now read from the log, which is as strict |
| `DeleteLocksIT`, `OverlappingDeletesTest` | Nearly. The expected failure that they replace would hang on PostgreSQL too, but it also checked the first `DELETE`'s count, which is restored. The one changed case had demanded a bug |
| `OutpacedTest` | Stricter. Four expected failures pass with their limits, waits have shorter bounds, and no case may restart |
| `CostlyLoadTest` | Yes. Three expected failures pass unchanged. Three cases now use a load that deletes, as only that locks rows; two new ones cover a plain load |
| `LargeTransactionIT` | Yes. Two cases expect what writes beside a load now do, still with exact counts, and one write may no longer wait |
| `AdmissionIT` | Yes. An outgrown hold is now freed and not rolled back, within the same bounds, and must then be promoted with the right rows |
| `SpotCheckTest` | Yes. The two changed cases call the old comparison by its new name, and one asks for more |
| `FakeDatabase` | Yes. It refuses a replaced row as the ledger does, and recounts are still tested, by doubts |
| `ConnectorIT`, `DebeziumOrderIT`, `WrongVouchIT`, `planner/Scenario` | Yes. Only their set-up changed, and cases were added |

Another read those from `19af1615` to `1779c55a`, and found none weaker. T5 passes at eight rates, T7's input is back as an expected failure, and T9's bound is in `LagBesideABuildTest`.
T12's earlier model of cost is not restored: its neighbouring case takes 14.4 s under that. A harder input was added instead.
`FailingRowsTest` holds both sides of an `ORDER BY` that decides no row: today's answer passes, and PostgreSQL's error is expected to fail.

T3: `MemoryBudgetIT` [reads the kernel's peak again](short-spike-passed-the-memory-test.md). The six older probes that could no longer run have successors, which pass. None was run against its bug at `40f579d`.

| Probe | Why it could not run | Successor |
|---|---|---|
| D3, both | It looked for RocksDB's files | `bad_block` and `bad_blocks` of the promise check. They also demand that the damage was met, and no wrong count meanwhile |
| M4 | Its rebuild ended too soon | `stopped_clock`, with a costlier rebuild |
| H10's drawing | A new user no longer has the role `read` | The same sketches in `access` |
| W12 | A column is no longer live before it is filled | `KafkaSourceIT.soIsOneThatWasBeingFilledWhenABackupWasTaken` |
| W13's array | Its set-up failed | `KafkaSourceIT.aPlaceholderKeepsAnArrayToo` |

The promise that the views' time never goes back (P31) now has an exception, for a time that most clocks call wrong. [Why](../the-agreed-time.md).

## Fixed
Each file says what its fix cost, and what it left. The tables above list the remainders.

- [Through MySQL and MariaDB, wrong rows read as `fresh` (X11, X2, X3, X4, R1, X7)](mysql-wrong-and-fresh.md)
- [`NOT IN` took a failing cast for NULL](not-in-hid-a-failure.md)
- ["Update, or else insert" lost updates (N-H5)](missed-key-was-forgotten.md)
- [A `COPY` of minutes took an admitted change past its window (K43)](load-passed-a-long-window.md)
- [A change that began again passed its window (K44)](restart-passed-its-window.md)
- [A patch that turned into a bulk build was held to no budget (K45)](patch-fell-back-with-no-budget.md)
- [A rare key of a very large table passed `--max-disk` (K46)](uncounted-key-passed-max-disk.md)
- [An admitted hold was rolled back for its disk (W2)](admitted-change-rolled-back.md)
- [A change was never admitted while failovers kept ending its estimate (K23)](failovers-keep-a-change-from-admission.md)
- [A comment in a table made CI's next edit a conflict (U6)](reworded-table-was-a-conflict.md)
- [A connection's zone `IST` was Israel's](abbreviation-as-a-connections-zone.md)
- [A conversion rolled back a migration for a view that it did not edit (N-O6)](conversion-rolled-back-a-migration.md)
- [A cursor went on behind the rows of a FETCH that had failed (H2-5)](cursor-skipped-rows-after-an-error.md)
- [A dbt model went live with its incremental filter](incremental-branch-went-live.md)
- [A fresh checkout replaced a colleague's edit (K54, N-O10)](fresh-checkout-replaced-an-edit.md)
- [A hold that was not ready showed the live rows in the schema `held` (L2-3)](unready-hold-shows-live-rows.md)
- [A huge sum was sent in binary as nearly zero (S12)](binary-numeric-wraps.md)
- [A large view went live uncompared, and premises had no test (K11)](large-view-went-live-uncompared.md)
- [A lazy group matched greedily, and two smaller differences from PostgreSQL (V2-2 to V2-5)](lazy-group-was-greedy.md)
- [A leader that knew that its ledger differed went on serving (K13)](diverged-leader-served.md)
- [A missing semicolon stopped every node for good (U1)](unchecked-merge-stopped-the-cluster.md)
- [A new sink wiped another's topic (C1, C8)](sink-takes-anothers-topic.md)
- [A new user inherited the grants of a dropped one (K16)](grants-inherited-by-name.md)
- [A part of a folder gave a right unasked, and revocations were lost (M1, M2, M5, M6, M9)](selected-grants-and-renames.md)
- [A paused node ran the pipeline of a client that had closed behind a proxy (H2-3)](closed-pipeline-behind-a-proxy.md)
- [A plain revert edited unrelated tables (U7)](plain-revert-edited-other-tables.md)
- [A position of another history got the wrong error, or none (C10)](position-of-another-changelog.md)
- [A prepared top five gave the wrong five (V2)](kept-plan-loses-its-order.md)
- [A query's filter told equal values apart before they met](filter-split-equal-values.md)
- [A restore gave a role's grants to a user of the same name](restore-mixed-up-users-and-roles.md)
- [A revoked user still committed (S3, A2)](revoked-user-committed.md)
- [A right came back by a merge or a revert, or came unlisted (K15, K52, K51)](rights-came-back.md)
- [A run that ended within a reading of the catalog left its source waiting](run-ends-within-a-reading.md)
- [A second dbt source of one name turned the first one's models to an empty table (U3, N-O3)](dbt-source-lost-its-table.md)
- [A sink that had been reset stopped when it was renamed](renamed-sink-lost-its-reset.md)
- [A small write waited for the whole of a large transaction (K24), or missed its rows (H2-4)](write-waited-for-a-load.md)
- [A table that was added to a source filled in sight (K59)](added-table-fills-in-sight.md)
- [A topic differed from its view while the sink said `streaming` (C2, C3, C9, C6)](topic-differs-from-its-view.md)
- [A transaction failed because it was silent for five seconds after a `DELETE` (K42)](silent-delete-lost-its-lock.md)
- [A view that was set aside waited for a migration that had stopped views, or for a hold (K31)](set-aside-view-waits-for-a-rebuild-or-hold.md)
- [A write that waited was committed after its user had been dropped (H2-2, H2-6)](waiting-write-outlived-its-user.md)
- [A write was acknowledged behind more loads than one shard can compute in time](acknowledged-behind-bulk-loads.md)
- [After a saved plan on a base of b213ac10, shunt.toml could not be put back (M3)](saved-plan-outdates-an-old-base.md)
- [After a vouch, a node that had stayed up served the lost graph and users (O2-1, O2-2, O2-5, O2-7, D2-3)](numbers-used-again-after-a-vouch.md)
- [An editor's hidden folder brought back a deleted view (R1)](hidden-folders-were-read.md)
- [An error hid that a user had been changed (S11)](error-after-a-change-of-users.md)
- [An invalid graph went live, and its backup could not be restored (U2)](invalid-graph-went-live.md)
- [An upgraded source lost a table without --overwrite (M7)](topic-turned-to-another-table.md)
- [Commands gave their password to any node that asked (K49)](password-for-an-unchecked-node.md)
- [Converting a long number could not be cancelled (S8)](long-numbers-cannot-be-cancelled.md)
- [D1, K56: a load was acknowledged with too few copies](load-without-copies.md)
- [D2, K3: `--first-start` founded a second cluster](first-start-founds-again.md)
- [D2-2: a restore left out a user who had been dropped before it](restore-met-an-old-dropped-name.md)
- [D3: after a vouch on a single node nothing could be read](vouch-on-one-node.md)
- [D4: small writes to many tables filled the ledger's heap](recent-keys-fill-the-heap.md)
- [D5: a first start deleted somebody's files](start-in-a-foreign-folder.md)
- [D6: a damaged snapshot ended the coordinator's process](damaged-snapshot-stops-the-leader.md)
- [Declarations from before the history could still vanish (G1 to G4)](declarations-without-an-author.md)
- [Errors told a user of relations that it may not see (K53)](errors-named-hidden-relations.md)
- [Failed output went unnoticed, and some errors lacked their format (U9, U10)](output-that-was-not-written.md)
- [A patch just after a build took its whole view's disk again](patch-copied-its-origin.md)
- [A paced `GROUP BY` passed `--max-disk` (K46)](paced-change-passed-max-disk.md)
- [A first change was late on slow cores (K47, T5 to T7)](first-change-late-on-slow-cores.md)
- [Filling a source's column ignored its origin's speed and its share (K47)](fill-ignored-its-origin-and-its-share.md)
- [A failover of MySQL that lost a commit left a table wrong (S3-5)](mysql-failover-lost-commits.md)
- [A sink went on over a topic that had lost its last records (S3-6)](sink-topic-lost-its-end.md)
- [A shifted UUID, and needless stops of Debezium's sources (S3-1 to S3-4)](needless-stops-of-debezium-sources.md)
- [I10: a source that was declared again went on over another source's rows](source-goes-on-over-anothers-rows.md)
- [I11: a column that was only held had live changes rejected](held-column-rejects-live-changes.md)
- [I12: after a topic had got more partitions, a new column was filled with old values](fill-after-added-partitions.md)
- [I13: MySQL's `MODIFY` changed a followed, generated column unnoticed](mysql-generated-column.md)
- [I14: a second copy never ended if it outlasted the origin's `idle_session_timeout`](second-copy-outlasts-an-idle-connection.md)
- [I15: a compressed topic killed one coordinator after another](compressed-topic-fills-the-heap.md)
- [I16, N-C6: two text keys became one row](text-keys-become-one.md)
- [I17: reading a table again stopped a quiet MySQL source, and blamed Kafka](quiet-mysql-read-again.md)
- [I1: through Debezium, a deletion removed the wrong row](debezium-replica-identity.md)
- [I2, I8, I18: a field that older records lack was judged by guesswork](debezium-lacking-fields.md)
- [I3: a source whose connector was dead showed no lag](dead-connector-shows-no-lag.md)
- [I4, in part: Debezium turned MySQL's year 1 into 2001](mysql-early-years.md)
- [I5: a column that was renamed and later widened stayed rounded](renamed-column-stays-rounded.md)
- [I6: through Debezium, writes were lost while a table briefly had another name](debezium-table-renamed-and-back.md)
- [I7, and NaN of I4: through Debezium, an array became NULL](debezium-large-arrays.md)
- [K1: with five voters, a checkpoint could count on two disks](checkpoint-on-two-disks.md)
- [K22: after kills of the connector, transfers never landed](transfers-missing-after-kills.md)
- [K30: after a restart of all, nobody coordinated for a long time](long-replay-after-a-restart.md)
- [K34: on a thin network, a node whose link was full was called slow](thin-links-were-called-slow.md)
- [K36: one cut link stopped a node's serving](one-cut-link.md)
- [K4 to K8, I4, I9: through Debezium, a table differed from its origin, and no record told](what-no-record-tells.md)
- [K9: MySQL's later transactions could land before the stop for its DDL](mysql-ddl-behind-transactions.md)
- [LIKE on a CHAR key found no rows, and verify agreed (V1)](like-on-a-char-key.md)
- [Many kinds of large input at once ended a node (S4, S5, K14)](shares-add-up-to-more-than-the-heap.md)
- [Many sources with a backlog ended the coordinator](many-sources-fill-the-heap.md)
- [N-C1: a stop at a bad record dropped the records before it](stop-drops-held-records.md)
- [N-C2, K58: reading a topic again deleted rows whose records were gone, or left them rounded](rows-whose-records-are-gone.md)
- [N-C3: after a reset, a table that was added to the source lost its clients' rows](reset-takes-a-later-table.md)
- [N-C4, N-C7: a stop for lost changes ended by itself](stop-for-a-loss-ends-by-itself.md)
- [N-C5: a kill at the end of a column's fill left a large value NULL](resumed-fill-forgets-rows-ahead.md)
- [N-C9: a rejected update of a key left the old row for good](rejected-move-leaves-a-row.md)
- [N-H1: an edit that began during a large load sent a live view back in time](edit-during-a-load-stops-live-views.md)
- [N-H2: a CASE did not guard a formula of the date in a view with state](case-around-a-formula-of-the-time.md)
- [N-H3, N-O8: three seconds of one wrong clock moved the views' time for good, and expired changelogs](one-wrong-clock.md)
- [N-R1: a restore reported rows that it never loaded](restore-reports-rows-it-lacks.md)
- [N-R2: one slow clock of three expired a changelog early](slow-clock-expired-changes.md)
- [N-S2: a new column was filled before its mapping took effect](column-filled-before-its-mapping.md)
- [N-S3 to N-S6: new checks stopped sources that had been right](needless-stops-of-sources.md)
- [Nodes kept dying in the replay up to a view that was set aside (K19)](deaths-in-the-replay-to-a-freeze.md)
- [O1: a restore that was run again undid acknowledged writes](writes-in-mid-restore.md)
- [O2-3: a sink's reset, or many sinks, ended the coordinator](sinks-fill-the-heap.md)
- [O2: a conversion waited for ever for a lost disk](conversion-with-two-voters.md)
- [O3: a conversion hid all tables of a graph without views](conversion-without-views.md)
- [O4: leaving a node that never starts out of `--peers` kept the cluster down](joiner-left-out-of-peers.md)
- [O5: a restored source replaced the rows of its backup](restored-reset.md)
- [O6: an interrupted backup left a slot that it never named](backup-leaks-a-slot.md)
- [O7: the nodes could not enter the folder of `backup --files`](backup-folder-closed-to-nodes.md)
- [Old and new voters disputed their ledgers during a rolling upgrade](digests-differ-between-releases.md)
- [One query's constants ended the node (S4)](constants-fill-the-heap.md)
- [Parameters were read by the column types of an older version (S1)](parameters-read-by-old-types.md)
- [Prepared writes, or CSV files with a stray quote, ended the node (K14, S5)](writes-fill-the-heap.md)
- [Printed times were refused, and a time of day was taken for a zone (R2, V2-1)](printed-times-are-refused.md)
- [Queries went on for clients that had hung up or stopped reading (S10, A5, S9)](work-outlived-its-client.md)
- [Requests that had been given up landed on later ones (K2, A4)](given-up-requests-landed-later.md)
- [S2-1 to S2-10: the first comparison with the origin had blind spots, and stopped for nothing](blind-spots-of-the-comparison.md)
- [Seeds were passed over, cut short or trimmed (N-O1, N-O4)](seeds-were-misread.md)
- [Some users could be created, and could not log in (S13, S14)](users-who-could-not-log-in.md)
- [Sources vanished or never came, while their views said `fresh` (U4, A7, A6, U12, U11, C7, U13)](declarations-outside-the-journal.md)
- [On overloaded cores a large load all but stopped, and migrations waited at 99%](load-parts-shrank-for-nothing.md)
- [An edit that joined a view to a new table made it unreadable during a large load (H4-1)](swap-without-twins.md)
- [Subscribers and sinks got nothing during a large load (K28)](subscribers-waited-for-a-load.md)
- [Subscribers took all of a node's memory for queries (C4, C5)](subscribers-take-the-memory-of-queries.md)
- [The copies of a subquery kept different rows (V3)](ties-broken-twice.md)
- [The guard of dbt sources looked at the wrong tables (M4, M8)](whose-table-a-dbt-source-leaves.md)
- [The second rename of a table gave an empty one (U5)](second-rename-gave-an-empty-table.md)
- [Three things outlasted a dropped user or a drained node (K17)](what-outlasts-a-dropped-user.md)
- [Two `DELETE`s counted one row, and the slower then deleted a newer one (N-C8, H4)](delete-took-a-later-row.md)
- [Two settings could change under a running source](settings-that-change-under-a-source.md)
- [Under an Arabic or Persian locale, a restart lost the cluster (N-O5), and the C locale garbled names (U8)](digits-of-the-locale.md)
- [Updates of a hot row failed each other beside a `COPY` into another table (A3)](hot-row-beside-a-load.md)
- [Users were changed, and let in, by what a node remembered (S2, A8)](stale-users.md)
- [The comparison never found some rows that had changed behind the log (C2)](comparison-missed-rows.md)
- [One Kafka record of many small objects ended every coordinator (C4)](record-of-many-parts-fills-the-heap.md)
- [`--base` passed over a seed that was edited behind a link](base-shared-a-seed.md)
- [`ON CONFLICT` overwrote and dropped rows of a table without a key (S6)](row-ids-came-too-late.md)
- [`apply` hung in silence when the planner threw (V4)](planner-failure-hung-apply.md)
- [`statement_timeout` ran out while the client was idle (S7)](timeout-while-idle.md)
- [No coordinator was elected on slow disks (K20)](elections-on-slow-disks.md)
- [A short spike passed the test of the memory budget (T3)](short-spike-passed-the-memory-test.md)
- [A wiped founder deposed the leader](wiped-founder-deposed-the-leader.md)
- [A stopping node left while transactions still read its shards](stopping-node-left-too-early.md)
- [Rows from a stopped view overwrote newer ones (H3-1)](stopped-view-overwrote-newer-rows.md)
- [A planned stop made a backfill read rows again (K37, A1)](planned-stop-read-rows-again.md)
- [A backfill showed as finished before it was saved (K38, T1)](finished-before-it-was-saved.md)
- [Close failovers cost a backfill all its progress (K39)](close-failovers-kept-nothing.md)
- [`history` counted too few redone rows (K40)](too-few-redone-rows.md)
- [System tables and changes of users failed at a planned stop](commands-failed-at-a-planned-stop.md)
- [One statement over long JSONB rows ended a node (R3-1 to R3-3)](decoded-jsonb-fills-the-heap.md)
- [Subscribers of long rows ended a node (R3-4)](subscribers-of-long-rows.md)
- [Cursors over system tables ended a node (R3-5)](system-rows-fill-the-heap.md)
- [A revert gave a right back by a schema's grant (R3-6)](revert-into-a-granted-schema.md)
- [A prepared read of a hold that was not ready gave the live rows (H3-2)](kept-plan-reads-an-unready-hold.md)
- [A statement that had waited long failed at a planned stop (H3-3)](long-wait-failed-at-a-handover.md)
- [Idle connections kept their last messages (R3-8)](idle-connections-kept-messages.md)
- [`FLUSH` named views that its user may not see (R3-10)](flush-named-hidden-views.md)
- [Hundreds of updates of long rows ended a node (R3-9)](waiting-scans-kept-long-rows.md)
- [A long pattern of `to_char` ended a node (R3-11)](long-patterns-fill-the-heap.md)
- [A query with 40,000 keys outlasted its timeout (R3-12)](many-keys-outlast-the-timeout.md)
- [A new user inherited a grant that was held at the drop (R3-13)](held-grant-inherited-by-name.md)
- [No budget could be used on a table with rows of a few kB (R3-7)](long-rows-gave-no-samples.md)
- [A change of rights was late just after a link was cut (L3-1)](grant-is-late-after-a-cut.md)
- [On an idle cluster, a large transaction had no allowance (L3-2)](first-large-transaction-had-no-allowance.md)
- [After an upgrade, a view kept the old meaning of a literal (O4-1, O4-3, O4-4)](old-literal-outlived-the-upgrade.md)
- [A default that `b213ac10` had accepted kept its backup from being restored (O4-2)](old-default-kept-a-backup-shut.md)
- [Subscribers that stopped reading at different times ended a node (C4-1)](stalled-subscribers-kept-pages.md)
- [A repeated group kept an earlier round's text, and three smaller misreadings](stale-groups-of-a-pattern.md)
- [A folder named `import` hid a node's data, or was deleted](folder-named-import.md)
- [The estimate threw for groups over a table of the same change](estimate-failed-for-a-new-table.md)
- [A coordinator ended when a migration ended while its swap was being decided](migration-ended-while-its-swap-was-decided.md)
- [A changelog's lost range passed for a finished backfill that was done again (J3)](changelog-passed-for-a-redone-backfill.md)
- [A queued update was committed 450 ms after its client had closed](one-look-missed-a-closed-client.md)
- [A seed's times became text (X5)](seeds-times-became-text.md)
- [A sink's copy never ended, and three needless stops of PostgreSQL sources (X1, X6, X9, X10)](sink-copy-and-postgres-stops.md)
- [Splitting a source's table emptied its views (Q3)](../views-wait-for-copies.md)
- [A hold could be promoted in the middle of a large load](promoted-without-twins.md)
- [A large transaction that was given up undid a later upsert (J1)](upsert-undone-by-a-given-up-load.md)
- [A URL became a folder, a folder became two, and parameters went missing (Q4, X8, Q5)](texts-that-were-taken-apart.md)
- [A new column stopped a source whose records had expired (Q2), and a refusal left its fill out (J2)](new-column-of-a-source.md)
- [A revert emptied a view after a split, and what else a test of the fixes of sources found](test-of-source-fixes.md)
- [A test of the speed steps: sought rows hid mistakes, and a limit of the write window moved](test-of-speed-steps.md)
- [A test of the promises and the changed tests: a check passed its time limit, and warm-ups stop early](test-of-differences-and-events.md)
