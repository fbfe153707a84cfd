# Fills: a cursor in the shard's state, upstream first

*Superseded: cursors have given way to [bulk backfills](bulk-backfills.md).*

**Problem.** A new store must get the rows that its source already has while that source keeps changing, go on after a
crash, and not make any epoch so long that writes are late.

**The cursor** is the least position not yet scanned. An epoch applies the source's changes, passes on those behind the
cursor, and then scans on. The cursor is an entry of the same state as the output, so no checkpoint has one without the
other. A snapshot with a catch-up [was tried later](snapshot-or-cursor.md).

**Reaching the end.** The starting design fixes the scan's last key, but the state has no reverse scan to find it.
Instead, a scan under way may read as many rows as its source gained in the epoch, on top of its budget. So it always gains
a whole budget on the end. Without this, the test that appends 50 keys an epoch against a budget of 10 never finishes.

**Every store below a fill has a fill.** At first a store whose source started empty had none, as all rows would reach it
as changes. That is right, but each piece of the scan then rewrote the whole graph below, and nothing paced a join's
fan-out. Larkspur's first build at 5M rows, 8,000 rows a shard and epoch, in one JVM over real storage:

| | CPU | Rows taken in | Longest epoch |
|---|--:|--:|--:|
| Fills only on tables | 74 s | 25.1M | 3.75 s |
| Fills everywhere, upstream first | 43 s | 9.5M | 0.98 s |

It is not free. Change 12 now scans 645,000 entries instead of 23,000, and takes about 1 s of CPU instead of 0.55. And for
totals that are added to existing groups the old way stays, as it measured better: change 05 took 3.6 s against 4.7.

**The budget** counts an entry once for each input that takes it. This was meant to even out the cost of epochs, and hardly
did: the dearest still cost up to ten times the cheap ones. It is kept because it bounds an epoch over a table with many
readers, which is reasoned. The coordinator's pace has to leave room for such jumps.

**Hot join keys.** A joined row's position was at first its join key, so one key was scanned whole however large. Now it is
the outer row's position, and an inner join takes as its outer side the one that can have many rows. This brought a trap:
a change that the join's columns do not show can still move a row across the cursor, so such moves are reported while a
scan runs. Still scanned whole are one key of a full join, one outer row's partners, and one partition of a ranking.

**At 20M rows** the first build takes 103 s of CPU, and Larkspur's 14 changes 48 s together, without traffic: 26 s for
change 04, 12 s for 05, 5.6 s for 11, and under 0.1 s for each change of metadata.
