# Journal

One file for each key decision: the problem, the options with their numbers, what failed, and why we chose.
[spikes/](spikes) keeps the source of the experiments that came before the project; it is not part of the build.

The [referee](../referee/README.md) plays a workload as a client and compares the answers
with PostgreSQL's. `shunt bench` plays the same kind of workload. Older entries name classes as they were at the time.

To see why Shunt is as it is, start with [one log](one-log-for-all-writes.md), [one barrier](one-barrier-for-all-views.md),
[computing on read](computing-on-read.md), [the normal form](normal-form.md) and [what we took from others](what-we-took-from-peers.md).
Entries name releases by their commits, which [the changelog](../CHANGELOG.md) maps to their numbers.
The rest are by subject. An entry that later work has overtaken says so under its title.

## Testing and measuring
- [What the changes since `f18330ba` gain and cost](gains-since-f18330ba.md)
- [Guarding a change's cost by its counts, and each change's least work](counting-rows.md)
- [The baseline](baseline.md)
- [Auditing the promises from outside](promise-audit.md)
- [The referee under faults: every run](fault-runs.md)
- [The promises that had been weakened](weakened-promises.md)
- [Simulating the cluster](simulation.md)
- [Fuzzing against PostgreSQL](fuzzing-against-postgresql.md)
- [How the benchmark knows its answers are right](benchmark-checks.md)
- [Eight modules, the field's words, and typed procedures](modules-and-names.md)
- [Running the tests side by side](parallel-tests.md)
- [A check of the tests that were replaced after `3e0d3305`](replaced-tests-checked.md)
- [What spot checks and the other fixes after `3e0d3305` cost](cost-of-checks-before-the-swap.md)
- [What the fixes after `b213ac10` cost](cost-of-the-fixes.md)
- [The tests that changed with the engine](tests-after-the-new-engine.md)
- [Benchmarks of the earlier engine](earlier-benchmarks.md)
- [The new engine on forty machines](forty-machines-new-engine.md)
- [Forty machines, with one write window and credits](forty-machines-with-one-window.md)
- [Where the time goes on forty machines](where-the-time-goes.md)
- [A stand-in for forty machines](forty-machines-in-simulation.md)

## What we build on
- [Which library replicates the log](replication-library.md)
- [What keeps state on disk](state-store.md)
- [Why the incremental operators are our own](flink-as-the-engine.md)
- [What we took from Feldera, Materialize and RisingWave, and what we refused](what-we-took-from-peers.md)
- [Backfills use our own batch operators, and not an embedded DuckDB](duckdb-for-bulk-stages.md)
- [Why the parser is our own](sql-parser.md)
- [State becomes visible more often than it becomes durable](write-amplification.md)

## The cluster
- [A node leads only when it is ready](leading-when-ready.md)
- [One account of a node's disk](one-account-of-the-disk.md)
- [One deadline for a write](one-deadline.md)
- [A failover lands warm](landing-warm.md)
- [A leader is judged by its work](judging-the-work.md)
- [Aborting an epoch](aborting-an-epoch.md)
- [Live stores that are behind](behind.md)
- [A migration catches up after a heavy write](catching-up-after-a-heavy-write.md)
- [One pool of memory for all clients](one-memory-pool.md)
- [Mending a function without building all views again](mending-a-function.md)
- [No longer running at feature level 4](retiring-level-4.md)
- [The coordinator's time is the median of the nodes' clocks](the-agreed-time.md)
- [One log orders all writes and all decisions](one-log-for-all-writes.md)
- [Shard replicas have no Raft groups of their own](one-log-and-no-shard-groups.md)
- [Ratis over our own transport](ratis-over-the-transport.md)
- [One connection, with a lane for each endpoint](transport-lanes.md)
- [A voter that comes back with an empty, old or damaged disk](suspect-starts.md)
- [Serving on two nodes of three](two-of-three.md)
- [A failover on a busy cluster](failover-under-load.md)
- [Finding a slow node, and moving its work](slow-nodes.md)
- [Nodes join and leave by changing one word in the ledger](membership.md)
- [Noticing a ledger that has gone its own way](ledger-digests.md)
- [A lost zone, and then a restart](three-of-five.md)
- [Replicas stay at home through an absence](stand-ins.md)
- [Telling a busy link from a slow one](busy-links.md)

## The planner
- [Knowing state by what it holds](normal-form.md)
- [Join order and keys without statistics](store-layout.md)
- [Sharing joins and their indexes among views](sharing-joins.md)
- [The live layout is the default](live-layout.md)
- [Fork, then compare](fork-then-compare.md)
- [Getting new state from old](patches-and-roll-ups.md)
- [A join that only drops rows is a filter; other groups are computed again into a fork](joins-as-filters.md)
- [Several edits at once, long lists and chains, and the premises that were left](edits-together.md)
- [The last premises, and what has no test](last-premises.md)
- [A premise is shown by wrong rows](forcing-conditions.md)
- [Proving that one filter implies another](proving-filters.md)
- [Base columns are widened and renamed without touching a row](base-columns.md)
- [Tables change by a check, a copy and a cut-over](changing-tables.md)
- [What the planner assumes about values, and who enforces it](assumptions-about-values.md)
- [What a second workload found](a-second-workload.md)
- [A third graph's edits, and testing each premise](edits-and-premises.md)
- [Where the time goes on one machine](where-the-time-goes-on-one-machine.md)
- [A short stage should not last an epoch of writes](short-stages.md)
- [The waits of a migration on uneven machines](waits-between-stages.md)
- [What a plan shows, and who works it out](showing-a-plan.md)
- [Joins that move no facts](lookups.md)
- [An edit should cost what it touches](what-an-edit-reaches.md)

## Migrations
- [A migration is a change of dataflow, and replay uses only the newest](declarative-dataflow.md)
- [Every plan is rehearsed before it is admitted](rehearsal.md)
- [A rehearsal searches for rows that reach each view](rehearsals-that-see.md)
- [Reuse as a list of rules, and the edits that real projects make](rules-and-real-edits.md)
- [Unit tests and data tests of a graph](testing-a-graph.md)
- [Revert without recomputing](retaining-the-prior-version.md)
- [A held version is the transition, read through a second set of names](holding-a-version.md)
- [A folder's edits are merged with the live graph, one definition at a time](merging-edits.md)
- [Migrations that do not overlap are differences laid over the live version](migrations-side-by-side.md)
- [Estimates come from samples taken on demand](estimates.md)
- [Estimates are bounded by what keys prove](estimates-bounded-by-keys.md)
- [A write to a row with many partners stays in one epoch](hot-rows.md)
- [A rebuild stops stores at a logged point, and is undone by filling them again](rebuilds.md)
- [What a change costs before it does any work](fixed-cost-of-a-change.md)
- [The command line's start-up counts toward time to live](command-start-up.md)
- [A read's tail was waiting for a core, and then for the collector](tail-latency.md)
- [Views that a rehearsal does not reach are compared on real keys](spot-checks.md)
- [A folder without a base may undo only its author's migrations](undoing-a-colleagues-migration.md)
- [Estimates on traces](estimates-on-traces.md)
- [Over large tables, views are checked on a sample beside the build](checks-on-a-sample.md)
- [A timeline for each migration](timelines.md)
- [The critical path of a migration](critical-path-of-a-migration.md)
- [The disk that a migration takes](disk-that-a-migration-takes.md)

## The engine and its state
- [All views advance together, one epoch at a time](one-barrier-for-all-views.md)
- [A backfill is a batch job on a snapshot, and live changes wait for it](bulk-backfills.md)
- [With bulk backfills, live writes are what a change waits for](a-busy-node.md)
- [Filters, formulas and a view's last join are computed on read](computing-on-read.md)
- [What an epoch of writes costs](cost-of-live-writes.md)
- [Evaluating expressions with closures](expression-evaluator.md)
- [The interfaces of the next engine](engine-interfaces.md)
- [Backfills and patches on traces](backfills-on-traces.md)
- [The compiler took a third of a node's time](compiler-settings.md)
- [Driving epochs on batches](epochs-on-batches.md)
- [Groups, indexes and tables on traces](groups-and-tables-on-traces.md)
- [Joins on batches](joins-on-batches.md)
- [Kernels for the common functions](kernels-for-common-functions.md)
- [Run files in place of RocksDB: checkpoints, merges and repair](run-files-and-replicas.md)
- [How a run is stored, searched and read](run-format.md)
- [Stripes of columns, and skipping by least and greatest values](stripes.md)
- [What merges, scans and seeks cost](merges-and-seeks.md)
- [Rankings and windows compute their results when they are read](windows-on-traces.md)
- [Windows that read each other share one store](window-stacks.md)
- [A second pass over the cost of a row](cost-of-a-row.md)
- [What a backfilled row costs at scale](backfills-at-scale.md)
- [What a live write and an epoch cost](cost-of-a-write.md)
- [Indexes](indexes.md)
- [Outputs: positions that no replay can move, and a difference that needs no old version](outputs.md)
- [What a change writes, and what the log waits for](bytes-written.md)
- [The bytes of a backfill: written twice, and no more](bytes-of-a-backfill.md)
- [Estimates against outcomes](estimates-against-outcomes.md)
- [Upkeep is priced against what it replaces (Q1, ST1)](upkeep-against-what-it-replaces.md)
- [Fewer passes in a migration](fewer-passes.md)
- [Cheaper passes through lookups](cheaper-passes.md)
- [What the passes of a snowflake must read](passes-of-a-snowflake.md)
- [A patch starts from the rows that differ](patches-from-what-differs.md)
- [A new column is written beside the runs that lack it](further-columns.md)
- [Grants](grants.md)
- [Slower machines lead fewer shards](leaders-by-speed.md), and what replaced that: [any replica scans pieces of a backfill](pieces-on-any-replica.md)
- [Room to grow: what more shards cost](room-to-grow.md)
- [Loading copies, and the shuffle: measured, and left alone](copies-and-the-shuffle.md)
- [Reads for applications](reads-for-applications.md)
- [A heap that does not grow with the data, and files that are not in memory](state-beyond-the-heap.md)
- [What each store costs](store-costs.md)
- [MIN and MAX in two stages](two-stage-extremes.md)
- [Percentiles and ordered aggregates that do not read their group](percentiles.md)
- [Everyday functions are formulas over a few new ones](everyday-sql.md)
- [Groups before lookups](groups-before-lookups.md)
- [Row numbers, reversed windows and keys of sessions on a stack](more-on-a-stack.md)
- [What a graph of events that we had not seen paid for](an-unseen-graph-of-events.md)
- [A graph as dbt lays it out](a-graph-as-dbt-lays-it-out.md)
- [Joins on a range, and to the latest row](range-joins.md)
- [A key for UNION ALL](union-keys.md)

## Writes and sources
- [After an edit, a source's table is unsafe until proven](edits-of-a-followed-table.md)
- [Telling a field that has gone from one that is yet to come](avro-schemas.md)
- [Expiry's rules are checked in the cluster, and its frontiers move in the swap](expiry-rules.md)
- [A request acts only under a lease](leases-on-requests.md)
- [Sources and sinks are a part of the migration](declarations-in-migrations.md)
- [A Debezium source looks at its origin](looking-at-the-origin.md)
- [Zero dates and moved slots are found before a row lands](zero-dates-and-moved-slots.md)
- [The facts of the origin's catalog](facts-of-the-origins-catalog.md)
- [Sources: one source offset, a copy for each table, and a schema parsed once](sources.md)
- [Avro is read into JSON's trees](avro.md)
- [Changes that a source's stream does not tell of](gaps-in-sources.md)
- [A source must not mislead: failovers of its origin, resets and freshness](sources-that-mislead.md)
- [How ingest statements are bound](ingest-statements.md)
- [Transactions without locks](transactions-without-locks.md)
- [Updates and deletions of any size, and their conflicts](large-updates.md)
- [What a DELETE by key counts](counting-a-blind-delete.md)
- [Large writes travel as files](loads-as-files.md)
- [Other writers go on beside a large load](writes-beside-a-large-load.md)
- [Debezium's transactions are committed by their ends](debezium-by-its-ends.md)
- [Sources keep a checked contract](sources-keep-a-contract.md)
- [Small writes, and the way in](small-writes.md)
- [The stores below a large load catch up with it once](large-loads-as-backfills.md)
- [Loads in proportion to the cluster](loads-side-by-side.md)
- [Debezium's snapshots are taken from its notifications](debezium-by-its-notifications.md)
- [A view waits for the copy of a table that it comes to read](views-wait-for-copies.md)
- [A source fills a new column before the swap](filling-a-sources-column.md)
- [What made writers wait during a change](writers-first.md)
- [Credits for a node's cores](credits.md)
- [Electing at once when the coordinator's process has ended](early-elections.md)
- [When to acknowledge a write](lag-window.md)
- [One write window, in measured work](write-window.md)
- [Compress a write where it arrives, and once](compressing-once.md)
- [Debezium's heartbeat reads the catalog](debezium-reads-the-catalog.md)

## Running a cluster
- [Backups are text, and a restore fills the views afterwards](backup.md)
- [Upgrades without a stop: records that grow, and a feature level](feature-levels.md)
- [The console: laid out on the node, and watched without the log](console.md)
- [A new user's trial: what was awkward, and what was mended](a-new-users-trial.md)
- [Converting the folders of released builds](converting-released-folders.md)
- [Numbering the releases, and shipping RocksDB apart](what-a-release-is.md)
- [Reading released folders](reading-released-folders.md)
- [Deleting what kept old builds running](deleting-old-levels.md)
- [Shards share a few sets of nodes](copysets.md)
- [Backups as files](file-backups.md)
- [A planned stop is a handover](planned-handovers.md)
- [Progress that is saved](progress-that-is-saved.md)
- [A third copy while a replica is away](third-copy.md)

## Security
- [TLS between nodes uses BoringSSL](tls-provider.md)
- [Users are in the ledger, and one wrapper checks their roles](users-and-roles.md)
- [What Jazzer found, and what it missed](fuzzing-with-jazzer.md)

## SQL and reads
- [What is whole and current](whole-and-current.md)
- [Giving PostgreSQL's answers, digit for digit](expressions-match-postgres.md)
- [One descriptor for each type and function, and the zone inside the call](descriptors.md)
- [Ordered windows keep their results, in pages](ordered-windows.md)
- [The time in a view is a table](the-clock.md)
- [A view of the last days has a constant horizon, which a migration moves](horizons.md)
- [Expiry is a writer, and the ledger holds its frontier](retention.md)
- [Tables without a key, and schemas](keyless-tables-and-schemas.md)
- [Turning subqueries into joins](subqueries.md)
- [Ad-hoc queries run on one node, and never spill](ad-hoc-queries.md)
- [Verify: the ad hoc operators, digests, and a disk to spill to](verify-and-diff.md)
- [pg_catalog is SQL over a few tables, and its dialect is rewritten](system-tables.md)
- [A lookup in a join view traces its key upstream](lookups-in-join-views.md)
- [One scanner for the parser and the session](one-scanner.md)
- [Setting aside views that cannot be kept fresh](setting-views-aside.md)
- [Counting and cancelling the work of queries](supervising-queries.md)
- [Aggregates and top-N on the shards, and descending scans without a reverse iterator](queries-on-the-shards.md)
- [Which rows may fail a view](which-rows-may-fail.md)
- [A subquery carries its failure to the row that uses it](carried-failures.md)

## Bugs
[bugs/README.md](bugs/README.md) has those of 0.6 and since, and [another list](bugs/0.4-to-0.6.md) those from 0.4 on. These are the earlier ones.
How each showed, its cause, its fix, its test and what the fix cost. The letters and numbers are those of the findings at `40f579d`.

- [A batch of long records was read before anything counted it (sibling of D10)](bugs/long-records-in-a-batch.md)
- [A blind ON CONFLICT rewrote its key](bugs/upsert-rewrites-key.md)
- [A heavy write held up all views and writers for over 10 s before its view was set aside](bugs/heavy-write-holds-up-all-views.md)
- [A long epoch or a pause made a healthy view fail (K7, M13)](bugs/stall-blamed-by-a-guess.md)
- [A node that ran out of memory left no sign of why](bugs/crash-loop-backstop.md)
- [A patch that is too much for an epoch (M1, V3, V15)](bugs/patch-too-large-for-an-epoch.md)
- [A plain failover at the full rate took over 10 s](bugs/failover-at-the-full-rate.md)
- [A reader could kill a node with many regular expressions](bugs/compiled-patterns-filled-the-heap.md)
- [A retained version passed `--max-disk`, and cached state passed `--max-memory`](bugs/bounds-left-out-state.md)
- [A scan of a join kept thousands of one key's long rows](bugs/join-key-in-a-scan.md)
- [A short query still ended its node (siblings of H10)](bugs/values-that-swell-when-printed.md)
- [A small node on many cores passed its `--memory`](bugs/small-node-passes-its-memory.md)
- [A1: a source's view was called fresh while it showed a part of the first copy](bugs/source-fresh-too-early.md)
- [After a wrong vouch, a replica of the lost history answered](bugs/replicas-ahead-of-the-log.md)
- [At feature level 1, a wrong vouch still used generations again](bugs/wrong-vouch-at-level-1.md)
- [D1, D8: an election during a change of voters](bugs/elections-during-changes-of-voters.md)
- [D11: four whole nodes of five never elected](bugs/floor-of-a-dead-witness.md)
- [D12: with nodes on two hosts, one dead node stopped all writes](bugs/one-node-down-on-two-hosts.md)
- [D13: on a thin network a checkpoint failed for ever](bugs/thin-network-never-checkpoints.md)
- [D14: a node that returned with a later term never got its vote back](bugs/voter-with-a-later-term.md)
- [D15: a `COPY` waited for as long as one node's disk hung](bugs/copy-waits-for-a-hung-disk.md)
- [Feature level 2 changed while clusters ran it](bugs/level-2-changed.md)
- [A join crossed the keys of groups](bugs/keys-of-groups-crossed.md)
- [A node's address led elsewhere](bugs/addresses-led-elsewhere.md)
- [A look at a folder kept its node from starting](bugs/look-kept-a-node-from-starting.md)
- [Portals began too late and ended too late](bugs/portals.md)
- [A prepared time changed with the connection's zone](bugs/prepared-time-changed-its-zone.md)
- [D16: a read of `held` that raced with `promote` got the old definition](bugs/held-goes-back-a-version.md)
- [D17: a damaged `identity` file kept a node from starting](bugs/damaged-identity.md)
- [D18: a half-sent write was never dropped while loads kept coming](bugs/half-sent-write-is-never-dropped.md)
- [D2: the folder of an earlier cluster overwrote one that was founded again](bugs/folder-of-an-earlier-cluster.md)
- [D3: one bad block deleted a replica, even the last](bugs/damaged-replica-deleted.md)
- [D4: a torn append threw away acknowledged entries](bugs/torn-log-tail.md)
- [D5: one host held a majority of the voters](bugs/host-with-most-voters.md)
- [D7: a failed disk on a node without a vote stopped the cluster](bugs/failed-disk-stops-the-cluster.md)
- [D9: one link that kept resetting stopped all views](bugs/resetting-link.md)
- [H10, W9: one statement could end its node](bugs/statements-that-swell.md)
- [H11, H12: long numbers could not be stopped](bugs/long-numbers.md)
- [H14: a stranger filled the heap through the console's port](bugs/console-queues-answers.md)
- [H15: one long password held up all logins to the console](bugs/long-password-holds-logins.md)
- [H16: anyone on the machine could read a secured node's folder](bugs/readable-node-folder.md)
- [H1: one `apply` without a token stopped the cluster for good](bugs/unchecked-requests.md)
- [H4, H13: logins outlived their password, or their user](bugs/logins-outlive-their-rights.md)
- [H5: a stranger stopped a node through its second port](bugs/strangers-use-up-files.md)
- [Healthy nodes were called slow at the full rate](bugs/busy-node-called-slow.md)
- [K10, A5, A4, K8 (c): a migration began during a large load](bugs/migration-begins-during-a-load.md)
- [K11, A8, A9: the tables of a large load lagged until it had ended](bugs/writes-behind-a-load.md)
- [K12 again: a migration never ended while heavy writes outpaced it](bugs/heavy-writes-outpace-a-migration.md)
- [K12, A11, K13, M17, A10, A3, M5: a view was not built again, or a migration was rolled back for a write](bugs/rebuilds-and-migrations-that-never-finish.md)
- [K12: a migration that began again forgot what it was asked for with](bugs/restart-forgets-options.md)
- [K14, M8, A12: every new generation started a backfill from nothing](bugs/backfill-starts-again.md)
- [K15, A13: a read that had begun stayed on a slow node](bugs/read-stays-on-a-slow-node.md)
- [K1: an acknowledged `COPY` was lost when disks were replaced one at a time](bugs/load-files-not-copied-again.md)
- [K4: state was retracted under other rules than built it](bugs/state-under-other-semantics.md)
- [K5, A2: a DELETE by key gave wrong counts](bugs/delete-count.md)
- [K5: two DELETEs that overlapped both counted one row](bugs/overlapping-deletes.md)
- [K8 (a): an admitted change passed its window, or held writers back](bugs/window-passed.md)
- [K8 (b), M18: a join's large keys passed `--max-disk`](bugs/large-keys-pass-the-disk-limit.md)
- [K9, A6, A7: a load was sliced, or not, by the cost of other rows](bugs/load-sliced-by-other-rows.md)
- [Kafka's and Debezium's transactions landed record by record](bugs/kafka-transactions-in-parts.md)
- [M10: an apply could leave a live graph that could not be planned](bugs/old-rename-comment-blocks-plans.md)
- [M12: `revert` made a view live that failed on an old row](bugs/revert-makes-a-failing-view-live.md)
- [M14: `apply` exited with 1, and the change was live](bugs/exit-1-yet-live.md)
- [M15: `revert N` did not notice later migrations that left the same text](bugs/revert-ignores-later-edits.md)
- [M16: `promote` or `cancel`, run again, took a colleague's migration](bugs/repeated-command-takes-a-colleagues.md)
- [M3: a queued change dropped a column that no plan had shown](bugs/queued-plan-drops-unseen-data.md)
- [A saved plan dropped a later table with the same text](bugs/saved-plan-drops-a-later-table.md)
- [A suspended restore woke up and dropped later tables](bugs/suspended-restore.md)
- [A heavy write during a backfill rolled the migration back](bugs/buffered-write-ends-a-migration.md)
- [A cancelled rebuild showed no progress on its way back](bugs/rollback-shows-no-progress.md)
- [A large `UPDATE` starved behind the loads that came after it](bugs/statement-starves-behind-loads.md)
- [`shunt up` hung for minutes while a view was set aside](bugs/up-races-with-flush.md)
- [A plan that was tried on another cluster counted as applied on its own](bugs/saved-plan-on-another-cluster.md)
- [A hold changed the live sources](bugs/hold-changes-sources.md)
- [Reverting a rename lost the values if the name had a line break](bugs/revert-of-an-odd-name.md)
- [`cancel` missed a request that was still being planned](bugs/cancel-misses-a-request.md)
- [A change of a user failed with "nothing was committed", and was made](bugs/user-changed-despite-an-error.md)
- [Ctrl-C before the first reply left an edit that could not be taken back](bugs/apply-killed-before-its-reply.md)
- [A refused request went live later, by its first copy](bugs/refused-request-goes-live.md)
- [M4, M11: views read the clock of another point](bugs/clock-of-another-point.md)
- [M6: a change that could not fit the disk was admitted](bugs/backfill-fills-the-disk.md)
- [M7: the backfill of a median slowed almost to a halt](bugs/median-backfill-halts.md)
- [M9: "No changes", and then the edit that was taken back went live](bugs/edit-taken-back-goes-live.md)
- [No election after a power cut while a voter was being added](bugs/power-cut-while-a-voter-is-added.md)
- [One large failing row stopped all views (D6)](bugs/large-failing-row.md)
- [P10, P55: at feature level 1, a transaction took 12 to 27 s to fail](bugs/conflict-taken-for-a-recount.md)
- [P23: a purge of many small rows failed with `40001`](bugs/purge-under-a-megabyte.md)
- [P3: a Kafka source took 6 to 21 s to read again after a failover](bugs/kafka-slow-after-failover.md)
- [P50: no coordinator for 72 s after a restart of all, and `healthy` before any read](bugs/no-coordinator-after-a-restart.md)
- [Planning had no limit of time or memory](bugs/planning-had-no-limit.md)
- [Quadratic work, and partitions that were held whole (V1, H2, M2, K3)](bugs/whole-values-and-partitions.md)
- [Rare forms that were answered differently from PostgreSQL](bugs/rare-forms.md)
- [Removing a join was estimated at 25 times its rows](bugs/removed-join-overestimated.md)
- [S11: two settings were accepted and misread](bugs/misread-settings.md)
- [S12: a constant in `GROUP BY` replaced equal constants inside calls](bugs/constant-group-key.md)
- [S1: the schema in `schema.table.column` was ignored](bugs/schema-of-a-column.md)
- [S2, V8, V9: a cast to text hid a CHAR's padding](bugs/padding-of-chars.md)
- [S3, V10: `DISTINCT ON` with a set-returning function lost rows](bugs/distinct-on-and-functions.md)
- [S4, H8: a name that starts with `pg_`, or `current_user`, changed what arrays mean](bugs/catalog-dialect.md)
- [S4: the catalogs' dialect gave NULL, or no row, for what it did not know](bugs/nulls-of-the-dialect.md)
- [S5, S10: a subquery's guard hid a failure on which the answer depended](bugs/one-failure-hid-another.md)
- [S5: a view answered although a key of its order failed](bugs/order-hid-a-failure.md)
- [S5, S6, S7, S10: the fixes had some views of the time refused](bugs/views-of-the-time-refused.md)
- [S5: calls that were said never to fail gave NULL](bugs/calls-that-were-taken-to-be-safe.md)
- [S5: one text that was too long stopped other views](bugs/long-text-in-shared-groups.md)
- [S6: a subquery's `ORDER BY` was dropped under an aggregate or a window](bugs/order-of-a-subquery.md)
- [S7, V14, S10: a view failed on rows that nothing uses](bugs/filters-came-too-late.md)
- [S8, V17: `FILTER` did not guard an aggregate's order](bugs/filter-and-order.md)
- [S9: no `America/...` zone could follow a time, and other valid dates were called invalid](bugs/zones-after-a-time.md)
- [V11: an apply that only set the time zone was forgotten](bugs/time-zone-alone-is-forgotten.md)
- [V12, V13: joins on keys stored a product](bugs/accidental-products.md)
- [V18: tiny doubles failed a view with `22003`](bugs/tiny-doubles.md)
- [V6, K16, V16, V7: failures in views that use the time](bugs/failures-beside-the-time.md)
- [W11: declarations that cannot work were accepted](bugs/sources-share-a-table.md)
- [W15: search_path was accepted and ignored](bugs/search-path.md)
- [W1: after ROLLBACK TO SAVEPOINT, COMMIT succeeded without the earlier rows](bugs/savepoint-loses-rows.md)
- [W2: a statement failed, but was committed](bugs/error-after-commit.md)
- [W3: a CTE hid the table that a dbt model read](bugs/cte-hides-a-dbt-relation.md)
- [W4, W12, W13, W14: a Kafka source's table was wrong](bugs/kafka-source-goes-wrong.md)
- [A source that read a table again deleted the rows that it rejected](bugs/source-replay-loses-rows.md)
- [A Kafka source passed over a gap when a table was put back](bugs/kafka-table-put-back.md)
- [Compaction tore Kafka's transactions](bugs/kafka-compaction-tears-transactions.md)
- [A Kafka source kept a large value whose change was compacted unread](bugs/kafka-compacted-large-value.md)
- [A reset forgot which rows of a Kafka source were stale](bugs/kafka-reset-forgets-stale-rows.md)
- [After lost records, a Kafka source with no table of rejects could not be got going](bugs/kafka-stuck-after-a-loss.md)
- [A Kafka source was called fresh behind an open transaction](bugs/kafka-fresh-behind-open-transaction.md)
- [W5, W10: a PostgreSQL source differed from its origin, and said `streaming`](bugs/source-misses-origin-changes.md)
- [A PostgreSQL source took an attached table for a new one, and a rewrite for a `TRUNCATE`](bugs/source-misreads-the-catalog.md)
- [A PostgreSQL source committed a transaction that its origin's catalog did not show yet](bugs/source-ahead-of-its-origin.md)
- [A copy waited for writers that waited for the source](bugs/copy-waits-for-its-own-standby.md)
- [A source merged rows whose keys it had rounded](bugs/source-merges-keys.md)
- [A source kept rounded values in a widened column, and a default that had been dropped](bugs/source-keeps-rounded-values.md)
- [A Kafka source kept a row whose key was updated, and misread three small things](bugs/kafka-misreads-records.md)
- [A Debezium update of the key deleted another row](bugs/kafka-move-deleted-another-row.md)
- [Sources dropped the zone of a time of day](bugs/source-drops-a-zone.md)
- [Unreadable records beside a PostgreSQL source's copies and truncations](bugs/source-rejects-and-copies.md)
- [A PostgreSQL source copied an empty table again in sight](bugs/source-copies-empty-table-in-sight.md)
- [W6: a source stored NULL, or a stale value, for a large value](bugs/source-large-values.md)
- [W7, H9: a good backup could not be restored](bugs/backup-not-restored.md)
- [A revert reopened a finished restore, and half a restore could be backed up](bugs/unfinished-restore.md)
- [W8: a source never got past a `TRUNCATE` of a large table](bugs/source-silent-to-its-server.md)
- [After a disk was full for a moment, replicas stayed closed for good](bugs/full-disk-closes-replicas.md)
- [What waited for many stalled peers could fill the heap](bugs/stalled-peers-fill-the-heap.md)
- [With five voters, an acknowledgement counted after its node had forgotten it](bugs/acknowledgement-outlives-a-restart.md)
- [Work that no limit counted (K2, H7, V2, V4, D10, K6, H3, V5, H6)](bugs/one-limit.md)
- [`lag_seconds` left out the time without a coordinator](bugs/lag-after-an-election.md)
- [A cluster was not `healthy` for as long as a backfill computed](bugs/unhealthy-during-a-build.md)
- [A `--first-start` that was left in a script](bugs/first-start-left-in-a-script.md)
- [A large `COPY` overwrote later writes](bugs/copy-overwrote-later-writes.md)
- [Debezium drops changes as it resumes](bugs/debezium-drops-changes-as-it-resumes.md)
- [Leaders moved between a backfill's scan and its checkpoint](bugs/leaders-move-between-stages.md)
- [A voter forgot a change of voters, and committed entries were lost](bugs/forgotten-change-of-voters.md)
- [A fork without a fill lost its copies](bugs/fork-lost-its-copies.md)
- [A coordinator judged nodes before it had heard them](bugs/late-first-reports.md)
- [No election ended while the disks were slow](bugs/elections-on-slow-disks.md)
- [A node exited as a backfill ended](bugs/status-raced-with-a-backfills-end.md)
- [A test of the fixes to upgrades, loads and graph tests](bugs/test-of-core-fixes.md)

## Superseded
- [Fills: a cursor in the shard's state, upstream first](fill-cursors.md)
- [A fill keeps its cursor; a snapshot with a catch-up was no faster](snapshot-or-cursor.md)
- [A fill's partial aggregates wait in a spool, and a large MIN or MAX is packed](spooled-fills.md)
- [Four format numbers, and a test that notices a changed shape](formats.md)
- [Segments are column blocks in the shard's ordinary state](segments-as-shard-state.md)
- [Operators: updates stay pairs, joins keep no state, extremes are mostly inline](engine-operators.md)
- [The exchange: a round for each level, and bytes even within a node](engine-exchange.md)
- [Base tables are column blocks, and fills read them in batches](column-blocks.md)
- [What a shard's leader keeps in memory](storage-memory.md)
- [RocksDB as a store that only ingests](storage-rocksdb.md)
- [Checkpoints and compaction took as much as the epochs](background-work.md)
