# Other writers go on beside a large load

**Problem.** A load has one place in the log, and nothing after it could be shown until it was computed. So we held back all
other acknowledgements. One `COPY` of 20M rows stopped the writers of every table for 15.5 s.

**Options.** The first three were reasoned, and not built.
- *Acknowledge them, and show them late.* That is one line, and breaks the ten seconds for views that have nothing to do with the load.
- *Compute it in a fork of everything below its tables, and swap.* Those views would stay fresh too. But every other write must then go
  through both copies, the load's tables need forks of their own, and it would take the place of a migration.
- *Set its views aside and build them again,* as after a write with too many partners. That costs what the views hold and not what
  the load changes, and a table cannot be set aside.
- *Interleave.* Chosen. The load waits in the ledger, and a log record lets half an epoch's worth of it into the backlog at a time.
  The backlog is still one order, so epochs, checkpoints and replays know nothing of it, and the engine did not change.

**Two epochs for one read.** In the middle of a load, the stores below its tables are in no state that anyone may see, and all
others are right. The epoch just before the load is the frontier, and was already kept. So reads of the first kind go there, and
the others to the newest interim epoch. Migrations, swaps and backups know only the frontier, and needed no change. A rebuild is the
exception, as it stops views at the end of the log: it lets the rest of the load in at once.

**The order of a key's changes.** We first meant to apply other writes to the load's tables at once, since nobody can see them.
But a later slice would then overwrite a row that was committed after it, and a large `UPDATE` would lose that write. They must wait
behind the load. Keeping them all would fill the ledger's memory in 20 s at 60,000 a second on a node of 2 GB, so only keys within the
load's bounds wait. A purge of old ids holds back none of the new ones.

**No warning without cause.** A table that nobody else has written since the load began is not stale at the frontier, as the load is
not acknowledged yet. The log notes which tables have been written, and only what depends on those gets `01U01`.

**Measured** with that `COPY`, on three nodes of 2 GB that shared a busy machine, one run each.

| | Writers held back | Interleaved |
|---|--:|--:|
| Longest time with no write acknowledged, s | 15.5 | 0.1 |
| Worst lag of other tables, s | 0.5 | 0.6 |
| The `COPY` and 3 s after it, s | 30 | 33 |

Under three writers of up to 20,000 rows a second each, 3% of them to old keys, a purge of 10M of 12M rows took 25 s, with one conflict
and a second try. The worst acknowledgement took 0.9 s, other views lagged by 1.0 s at most, and the purged table's were catching
up for 17 s. No node of 2 GB passed 1.43 GB. The writers reached only 35,000 a second meanwhile, on a machine with twice as many
busy threads as cores, so we do not know what holds them back. With a node killed during a purge of 5M, it was whole or absent in all three runs.

**The first second.** The pace that decides what is large is learnt from busy epochs, and is far too low on a quiet cluster. A
load that took half a second was then reported as catching up. So no interim epoch is published in a load's first second.

**What the audit found,** in its first run with a source. All nodes were killed during that first second. The replay stopped just before
the load, as it must, and served reads from there for three seconds, without writes that had been acknowledged 20 s before. A generation
that finds a large load unpublished now serves no point before the end of the log as it found it. The simulation had missed this, and now checks for it.

**Tests.** 400 storms with large loads pass. To see that they can fail we broke the code: of 100 storms, 23 noticed that read, 28 a
change that went ahead of the load, and 43 one view that was read in the middle of it. They do not reserve places; `LargeLoadTest` and
`LargeTransactionIT` do.
