# Large writes travel as files

*Other writers [no longer wait](writes-beside-a-large-load.md) for a large load.*

**Problem.** Every row of a `COPY` went through the coordinator to all voters' heaps, and from the coordinator again to its
shard. One transaction could hold a sixteenth of the heap at most, and more machines could not load faster: for 20M rows
(1.3 GB as text) the coordinator sent 5.5 GB.

**Measured.** Larkspur's 20M rows without views, by 16 connections, into five new nodes of 4 GB and 20 shards. They shared 18
cores with much other work (load average 70 to 110), so trust the bytes and the CPU time more than the clock. Three runs
each, alternately; the log's side is commit 3437be1, and that of the files 001246c. The CPU time includes the JVMs' warming up.

| | Through the log | As files |
|---|--:|--:|
| CPU seconds, all nodes | 187, 168, 171 | 120, 107, 116 |
| CPU seconds, the coordinator's node | 54, 45, 46 | 29, 24, 28 |
| CPU seconds, each other node | 30-35 | 20-24 |
| MB sent by the coordinator's node | 5,535 | 660-810 |
| MB sent by all nodes | 6,910 | 3,200-3,300 |
| MB written to each disk | 2,590-2,750 | 850-1,020 |
| Seconds | 24.7, 37.9, 37.7 | 17.1, 21.2, 24.8 |

The coordinator's node now sends about what any node does as a gateway. 2M rows/s was not reached here; at 5.7 us a row it needs 12 free cores.

One `COPY` of 30M rows (2 GB) into nodes of 2 GB, with one view, took 21 s to send and 13 s more to compute. No node passed
1.43 GB. Another writer waited 13 s for one acknowledgement, and its worst lag was 0.3 s; the worst read took 0.5 s.

**Choices.** These were reasoned, and the alternatives not built.

- *A file for each leader, not for each shard.* With 160 shards a slice would be 480 flushes of a few kilobytes. Whole slices
  on any three nodes would be fewest, but every epoch would begin with a fetch. After leaders move, a node fetches the
  files that have its shards and skips the other rows.
- *The log opens a load.* If nodes dropped files after a time, or on a gateway's word, a commit could name files that are gone,
  and the cluster could never pass it. Now an abandoned load cannot commit, and a file that is needless once stays so,
  which makes even a deposed coordinator's list safe to act on.
- *No repair of committed files.* They live for seconds. The gateway counts the copies again before it commits, as a transaction
  can be open for long, and the ledger refuses a commit or a change of the nodes that would leave a file with too few.
- *Other writers wait.* A load has one place in the log's order, so nothing after it can be shown before it is computed. We hold
  back their acknowledgements, which keeps the 10 s true, and cap a load at 4 GiB. Computing a load out of sight and swapping
  it in, as a migration does, would spare them, but needs a second version of every view below the table.
  They [no longer wait](writes-beside-a-large-load.md).
- *Conflicts by table.* The log does not see the keys. Only blind transactions become loads, so large updates conflict as before.
  [That has changed too](large-updates.md).

**Surprises.** Workers kept a snapshot of every epoch since the frontier, which stands still during a load; those of epochs that end
within a transaction now go at once. And when we killed a node during a load, the new leaders first asked the dead one for
its files, as it did not count as silent yet. That added 3 s to a stall of 8.9 s for readers, so they now ask the generation's leaders first.
In one more such run no read of a file failed.

**Tests.** 500 storms in which half the writes were loads passed at the first try, so we broke the code to see that they can
fail. Of 100 storms, 7 noticed ignored checksums, 90 early deletion, 30 missed conflicts, and only 1 too few copies, which therefore has tests of its own.

**What is left** is flat: on one node, 37% of the Java samples were parsing, encoding and sorting rows into files, 32% the shards, and 13% the network.
We expected the text to dominate. Making a `String` of each field is 7%, so we left it. The benchmark's generator now prints from
numbers straight into its buffer: the same rows in 450 ns each, where they took 635 (one run each).
