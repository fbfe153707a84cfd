# What an epoch of writes costs

**Problem.** A migration waits for the running epoch and shares its time with the next ones, so their cost sets time to
live, lag and the highest rate. On Larkspur 16,000 writes change 840,000 rows and took about 1.4 s of CPU. Of 610,000
entries written, 339,000 were in join indexes. We aimed at half the CPU, and **reached 0.58 of it**.

**Measured** by `SteadyBenchmark`: 30 shards on real storage in one JVM, with the benchmark's mix and skew of traffic.
Figures are the CPU time of the shards' threads for an epoch, as the median of rounds of 12 epochs, without the first
round. The machine was busy and drifted by a fifth, so the variants ran side by side. "Before" is 5671ca3, and "after" is
9c13bb9, which also has some changes to tables (4% of the profile).

| Larkspur, 16,000 writes | Before | After | And on huge pages |
|---|--:|--:|--:|
| 2M rows, three runs, ms | 1,426, 1,382, 1,635 | 1,002, 905, 1,081 | 849, 793, 950 |
| The checkpoint of 12 such epochs, all threads | 2,220, 2,320, 2,480 | 1,430, 1,290, 1,470 | 1,390, 1,190, 1,390 |
| 20M rows, one run | 1,454 | 972 | |
| Its checkpoint | 2,380 | 1,280 | |
| 2M rows and 100,000 writes, mean of two rounds | 4,850 | | 3,160 |
| Bramble, 2M rows, one run | 259 | | 185 |

With little memory the gain is larger: `FillBenchmark`'s traffic at 4M rows fell from 163 to 57 s (6daaaa5 against
b265846). Its first build and the 14 changes got no dearer, but for the noise of the smallest.

## What helped
The shares of the single steps are from runs one after another, so they are rough.

**An index keeps a key's rows in one entry** while they take 512 bytes at most (`KeyHead`): about a fifth. Each row had
been an entry whose key was the whole row. So an update made a deletion and a new key, which no later epoch overwrote, and
which filled the cache, the runs and the checkpoints. A join sought its partners in every run. Now an update is one write
in place and a probe is one get, and an epoch writes 435,000 entries. A key with more rows is spread as before, at the
price of one more entry. A limit of 2,048 bytes saved another 1% of the writes and was no faster.

**A call that a source's inputs repeat is evaluated once a row** (`SharedCalls`), and **a shard's partial aggregates for itself stay
objects**: together a sixth. Views are inlined and an average is two accumulators, so one input of Larkspur computed the same
cost formula four times, and its neighbour a fifth time. Compiling the dataflow still takes 5 to 6 ms.
[Objects within a node](engine-exchange.md) had given nothing; these also skip the second hash table and the decoding of a row.

**Huge pages** for the heap: 12 to 15% in the runs above. In one earlier run two rounds were a quarter slower with them, and
we did not find out why. An idle node takes about 10 MB more.

**Many small things**, together about a tenth: joins copy columns straight from stored rows and patch an update's old
pair, decimals are added as longs, runs are merged four at a time, and cursors compare eight bytes as a number.

## What did not, and what is left
- Testing for more classes of closure before calling through the interface, the parallel collector, a young generation of
  300 MB, and full object headers were all within the noise, or within 3%.
- **A join of several stores on one key** was our favourite ([store-layout.md](store-layout.md)), and was not built. It
  would do away with about 60% of the rows written to indexes. But feeding, storing and sealing all indexes is now some 22%
  of the profile, so it could save 13% less its own further lookups. Every rule that patches, forks or freezes a join
  would have to learn of it. That is reasoned from the profile.
- **Bytecode for expressions** was not built either. They are 8% of the profile, and each new dataflow would start cold.
- The rest is flat: storing groups 17%, feeding them 14%, joins about 20%, feeding and storing indexes 19%, sealing 9%,
  the exchange 9%. An epoch allocates about 1 KB for each row that it changes.

**CPU is not all of an epoch's time.** Summing the slowest shard of each level gave 57 ms, against a mean shard's 29 ms.
One ranking without a partition, which lives on one shard, was 7 ms of that. A cluster with a core for each shard had taken
230 ms or more for 1.6 s of CPU, so most of its time was probably waiting for rounds and for cores.
