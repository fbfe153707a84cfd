# Journal

One file for each key decision: the problem, the options with their numbers, what failed, and why we chose.
[spikes/](spikes) keeps the source of the experiments that came before the project; it is not part of the build.

The [referee](../referee/README.md) plays a workload as a client and compares the answers
with PostgreSQL's. `shunt bench` plays the same kind of workload. Older entries name classes as they were at the time.

To see why Shunt is as it is, start with [one log](one-log-for-all-writes.md), [one barrier](one-barrier-for-all-views.md),
[computing on read](computing-on-read.md), [the normal form](normal-form.md) and [what we took from others](what-we-took-from-peers.md).
The rest are by subject. An entry that later work has overtaken says so under its title.

## Testing and measuring
- [The baseline](baseline.md)
- [Auditing the promises from outside](promise-audit.md)
- [The referee under faults: every run](fault-runs.md)
- [Simulating the cluster](simulation.md)
- [Fuzzing against PostgreSQL](fuzzing-against-postgresql.md)
- [How the benchmark knows its answers are right](benchmark-checks.md)
- [Eight modules, the field's words, and typed procedures](modules-and-names.md)
- [Running the tests side by side](parallel-tests.md)

## What we build on
- [Which library replicates the log](replication-library.md)
- [What keeps state on disk](state-store.md)
- [Why the incremental operators are our own](flink-as-the-engine.md)
- [What we took from Feldera, Materialize and RisingWave, and what we refused](what-we-took-from-peers.md)
- [Backfills use our own batch operators, and not an embedded DuckDB](duckdb-for-bulk-stages.md)
- [Why the parser is our own](sql-parser.md)
- [State becomes visible more often than it becomes durable](write-amplification.md)

## The cluster
- [One log orders all writes and all decisions](one-log-for-all-writes.md)
- [Shard replicas have no Raft groups of their own](one-log-and-no-shard-groups.md)
- [Ratis over our own transport](ratis-over-the-transport.md)
- [One connection, with a lane for each endpoint](transport-lanes.md)
- [A voter that comes back with an empty, old or damaged disk](suspect-starts.md)
- [Serving on two nodes of three](two-of-three.md)
- [A failover on a busy cluster](failover-under-load.md)
- [Finding a slow node, and moving its work](slow-nodes.md)
- [Nodes join and leave by changing one word in the ledger](membership.md)

## The planner
- [Knowing state by what it holds](normal-form.md)
- [Join order and keys without statistics](store-layout.md)
- [Sharing joins and their indexes among views](sharing-joins.md)
- [Getting new state from old](patches-and-roll-ups.md)
- [A join that only drops rows is a filter; other groups are computed again into a fork](joins-as-filters.md)
- [Several edits at once, long lists and chains, and the premises that were left](edits-together.md)
- [The last premises, and what has no test](last-premises.md)
- [Proving that one filter implies another](proving-filters.md)
- [Base columns are widened and renamed without touching a row](base-columns.md)
- [What the planner assumes about values, and who enforces it](assumptions-about-values.md)
- [What a second workload found](a-second-workload.md)
- [A third graph's edits, and testing each premise](edits-and-premises.md)
- [What a plan shows, and who works it out](showing-a-plan.md)

## Migrations
- [A migration is a change of dataflow, and replay uses only the newest](declarative-dataflow.md)
- [Every plan is rehearsed before it is admitted](rehearsal.md)
- [Reuse as a list of rules, and the edits that real projects make](rules-and-real-edits.md)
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

## The engine and its state
- [All views advance together, one epoch at a time](one-barrier-for-all-views.md)
- [A backfill is a batch job on a snapshot, and live changes wait for it](bulk-backfills.md)
- [Segments are column blocks in the shard's ordinary state](segments-as-shard-state.md)
- [With bulk backfills, live writes are what a change waits for](a-busy-node.md)
- [Filters, formulas and a view's last join are computed on read](computing-on-read.md)
- [Operators: updates stay pairs, joins keep no state, extremes are mostly inline](engine-operators.md)
- [The exchange: a round for each level, and bytes even within a node](engine-exchange.md)
- [Base tables are column blocks, and fills read them in batches](column-blocks.md)
- [What an epoch of writes costs](cost-of-live-writes.md)
- [What a shard's leader keeps in memory](storage-memory.md)
- [RocksDB as a store that only ingests](storage-rocksdb.md)
- [Checkpoints and compaction took as much as the epochs](background-work.md)
- [Evaluating expressions with closures](expression-evaluator.md)

## Writes and sources
- [Sources: one source offset, a copy for each table, and a schema parsed once](sources.md)
- [Changes that a source's stream does not tell of](gaps-in-sources.md)
- [A source must not mislead: failovers of its origin, resets and freshness](sources-that-mislead.md)
- [How ingest statements are bound](ingest-statements.md)
- [Transactions without locks](transactions-without-locks.md)
- [Updates and deletions of any size, and their conflicts](large-updates.md)
- [What a DELETE by key counts](counting-a-blind-delete.md)
- [Large writes travel as files](loads-as-files.md)
- [Other writers go on beside a large load](writes-beside-a-large-load.md)

## Running a cluster
- [Backups are text, and a restore fills the views afterwards](backup.md)
- [Upgrades without a stop: records that grow, and a feature level](feature-levels.md)
- [The console: laid out on the node, and watched without the log](console.md)
- [A new user's trial: what was awkward, and what was mended](a-new-users-trial.md)

## Security
- [TLS between nodes uses BoringSSL](tls-provider.md)
- [Users are in the ledger, and one wrapper checks their roles](users-and-roles.md)
- [What Jazzer found, and what it missed](fuzzing-with-jazzer.md)

## SQL and reads
- [Giving PostgreSQL's answers, digit for digit](expressions-match-postgres.md)
- [One descriptor for each type and function, and the zone inside the call](descriptors.md)
- [Ordered windows keep their results, in pages](ordered-windows.md)
- [The time in a view is a table](the-clock.md)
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

## Superseded
- [Fills: a cursor in the shard's state, upstream first](fill-cursors.md)
- [A fill keeps its cursor; a snapshot with a catch-up was no faster](snapshot-or-cursor.md)
- [A fill's partial aggregates wait in a spool, and a large MIN or MAX is packed](spooled-fills.md)
- [Four format numbers, and a test that notices a changed shape](formats.md)
