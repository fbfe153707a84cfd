# K11, A8, A9: the tables of a large load lagged until it had ended

**How it showed.** Small writes to a table that was being loaded were acknowledged at once, and showed only when the load had ended, 12 to 49 s later
(K11, A8). After a failover or a swap, reads of that table's views waited for the whole load (A9). Leaders were not balanced during a load either, so while
loads followed one another a restarted node led no shard.

**Cause.** A [large load](../writes-beside-a-large-load.md) is applied to the live stores a part at a time. So those were read at the epoch before it, which
no later write reaches, and which only the leaders' memory held.

## The fix: twins
The load stays where it is, and what is *read* is forked. When it takes its place, its tables and every store below them get a **twin**: a copy-on-write fork that
takes every write but the load. Reads use the twins until the load has ended, and then they are dropped. They are in checkpoints, so they outlive a failover.
The other way round, with the load in the forks, tables would get new numbers at the swap, and every write, fingerprint and recent key names those.

Readers so see the load *after* writes that the log has behind it. These rules make that one order:
- **The load's keys are locked** (`LoadLocks`), so all that commits beside it commutes with it. The ledger knows only their bounds. Within those it takes what the
  coordinator has cleared against the keys themselves (`LockedKeys`), which that reads from the load's files when first asked. So the files stay until the load's end.
- **Its keys count as written again at its end.** A read from a twin has a later point than the load's commit, and would otherwise not conflict with it.
- **A `DELETE` counts in the twin,** or the count would tell of a load that the next read does not show. A key that the load will add counts as none, at once. For a row that the load changes, it waits.
- **Nobody hears of its success before it can be read.** If that wait ends early, the client gets `40003`. The later rows of the same source wait too.
- **Twins may go, but none comes or returns** (`Twins`), since one that was forked in mid-load would hold a part of it. A migration that was built by the time of the load,
  held or not, has twins too. Any other that builds on its tables is neither swapped nor served until the load has ended.
- A twin's failing rows are reported as its origin's, and a write that overwhelms a twin sets its origin aside.

The rebuild of a view that was set aside used to wait for the frontier, and so for the load, before it began. It now does so only if the load reaches that view.

## A key that both write
Such a write waits, unacknowledged, until the load has ended, as it would in PostgreSQL. That can pass the ten seconds of P10, and is in the known issues. The alternatives were:
- *Show it at once, and let it win.* Readers see it before the load, and the end result has it after. No order explains both, so that is a wrong answer.
- *Show it at once, and let the load win.* A large `UPDATE` or `DELETE` has worked from the old row, so the write would be lost, or the statement would have to
  fail, against P23. For those no design can acknowledge and show the write in time, short of evaluating the statement again for that row. For a `COPY` it is
  right: see below.
- *Acknowledge it and show it late.* All later writes would have to be hidden too, which is the bug.

The same holds for a `DELETE` of a row that the load changes. If a purge has counted that row, a `DELETE` that answers 1 has counted it twice, and one that answers 0
leaves a row that reads go on showing. Beside an `UPDATE`, deleting it first would make that statement's count untrue, and deleting it second would be seen too early.

A statement that is run again after a conflict does not know its keys while it reads, so all within its bounds are locked for that time.

## A blind load gives way
*This was [taken back](copy-overwrote-later-writes.md).*

A load that has read, counted and deleted nothing, and moves no source's offset, could as well have committed later, and its client has not been answered yet. So it counts as committed at its end,
which is where readers see it. Another transaction's change of one of its keys is readdressed in the ledger to the table's twin alone: readers see it at once, and the live table, which has or will get the load's row,
never does. A `DELETE` counts in the twin and in such pending changes, and waits for nothing. Whoever has read a key from a twin and commits after the load's end still conflicts.

A wrong "the load has this key" would now lose a write, and the usual hash is easy to collide. So a key that it finds must also be in a second set, of 64 bits of SHA-256, which the coordinator reads from
the files when first needed. If not, the write waits as before. So does another load, as files cannot be divided by key.

Tests: `CostlyLoadTest.*ACopy*`, a storm of copies whose model applies each at its end, and `LargeTransactionIT`. The tests of locks there now use a load that has read a row.

Cost: **such a write is overwritten by the `COPY`, where it used to wait and win.** A client that got `40003` for the `COPY` cannot count on its next write coming after it, as the guarantees already said.
The files of a blind load stay until its end, and the first such write waits for one more pass over them. Two more fields at feature level 2.

At 6e9b0a66, on four cores of a busy machine, `promises/run` held for `large` and `large_faults` with seed 4177 (worst lag 5.1 s, worst wait to write 5.1 s, three faults in mid-load).
Three clients also inserted, updated and twice deleted keys of back-to-back `COPY`s of 120,000 rows, through 16 migrations, a kill and a pause of the coordinator. In 378 rounds, 269 of them beside a `COPY`, no write was
overwritten by one that had been acknowledged or seen before it began.

## What a review found
- **Loads of the same keys starved their other writers.** The next load took the locks in the moment that the last gave them up. A `DELETE`, which asks again and again,
  and a statement that has to read again after its conflict, never came between. So once anybody has waited, no large load begins or reserves its place until
  a second after that one can be read. A new coordinator does not know of this turn, so a failover can cost the writers one more load.
- **The second of the waiting loads went to the back of the queue.** Two entries can be on their way to the log, so two loads were sent when one ended. The ledger refused the second,
  and only a write that the queue itself had turned away kept its place. In seed 1810 of the storm of copies, the first rows never got in within two minutes. Now both keep their place:
  `CostlyLoadTest.largeLoadsBeginInTheOrderInWhichTheyCame`. A new coordinator still does not know the order, and a load that is on its way back in that moment can miss one turn.
- **`promote` judged failing rows at the frontier,** which stands before the load. So a held view that readers saw fail went live. It now judges the twins.
- Reads at level 1 had lost their only test when `LargeTransactionIT` turned to twins. `ReadsDuringLoadTest` has those cases now, and `CostlyLoadTest` the two above.

## Tests
- `CostlyLoadTest`: the two tests of these bugs and that of the restarted node, which were expected to fail; writes between the load's keys through crashes of
  every node, each taken and shown within 10 s; a held version; a locked key after a checkpoint and a crash of all.
- `RandomFaultsTest` checks every read of twins against the model without the load, that both orders come to the same, that no view is unreadable, and that no increment
  from a twin is lost. It found a hold that was served from twins which lacked its new accumulator. 3,000 storms with large loads pass.
- `LoadLocksTest`, `WriteSenderTest`, and `LargeTransactionIT` on RocksDB.

## Cost
- The load copies the old value of each entry that it changes into the twin, and other writes to its tables are computed twice. A `COPY` of 1.5M rows under 40 running totals,
  on three nodes that shared four cores, took 48 s against 43 s, and another table lagged 4.1 s against 3.6 s, in one run each. With a test suite on the same cores it took 90 s,
  and writers of that other table waited 13.5 s; the old code was not run under that load.
- The coordinator keeps 8 bytes of scratch file for each of the load's rows, once a write comes between its keys. That write waits while they are read.
- New fields at feature level 2. A cluster at level 1 behaves as before, so `ReadsDuringLoad` and the queue in `LargeLoad` stay for it.
  Its lag cannot be mended, as older nodes must compute the same from the log. `LoadAtFirstLevelTest` shows it.
