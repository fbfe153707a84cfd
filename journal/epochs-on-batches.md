# Driving epochs on batches

## The problem
A write of `parcels` cost the shards 130 to 230 µs (the `live-path` spike, at 6M rows), in `Object[]` rows, hash tables of partial aggregates and RocksDB.
The driver of epochs had to move onto batches and traces. A shard gets some 500 writes an epoch, and they fan out over 70 stores and 30 shards,
so the danger was a fixed cost for each tiny batch. Every limit on a heavy write had to hold too.

## Decisions
Only the chosen side of each was built. The other columns are reasoning, and not measurements.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who packs rows for another node? | The node. Its shards' small remnants are pooled, and each peer gets one packed batch for a part of a store | Each shard for each shard: 900 batches of about five rows for a store and epoch, against 20 |
| Rows that stay on their node | Not packed, while there is room | Always packing, which only saves memory |
| Adding up before the exchange | Only for groups, and for long values | For indexes too. Their rows seldom repeat, and the receiver sorts them anyway |
| An update of a column that a reader ignores | Neighbours of opposite weight are compared, once for each column. Readers with the same selection share its batch and its formulas | A mask with each row, which every operator would have to keep |
| A store's changes | Held as the batches that they came in, and sorted into runs only without room | Streamed into the readers. A join needs both sides' changes, and the forecast of a slow pass needs their number |
| A formula whose results are long | The batch is evaluated within 4 MB, and cut into quarters when that is full | Guessing from the types |
| Empty messages | They stay, as the barrier of a round | Skipping the rounds of levels whose stores lie beside their sources. A level mixes both kinds |

## Figures
`SteadyBenchmark`: 30 shards of five engines in one JVM, real files, one replica. **The machine was busy,** at a load of 60 to 180 on 32 cores, and these are
single runs of several rounds, not side by side. Trust the counts, and only large differences of time.

| For one write | Shards' threads, µs | Whole process | Allocated | Rows changed | Rows read |
|---|--:|--:|--:|--:|--:|
| `parcels`, 4M rows, epochs of 15,000: the first whole version | 45-54 | 53-77 | 50 KB | 35 | 61 |
| With the later work on runs | 42-44 | 52-63 | 50 KB | 35 | 61 |
| And a new extreme found without a second probe | 40-41 | 53-56 | 49 KB | 35 | 56 |
| With lookups in place of wide indexes, without that | 45-47 | 52-60 | 47 KB | 18 | 70 |
| The same in epochs of 60,000 | 29-31 | 33-37 | 42 KB | 16 | 70 |
| `nexmark`, 3M rows, the first whole version | 30-33 | 44-72 | 37 KB | 23 | 26 |

**The roofline is missed by far.** With lookups a write probes for 32 keys, in 5 runs each. At the prototype's 0.57 µs a probe that is 18 µs, and with all
cache misses overlapped, at eight lines a key, 1.4 µs. Probes are 54% of an epoch, filters and formulas 13%, adding up on either side of the exchange 9%, and routing
and packing about 4%. No method has over 5%. What is left, in order:
- Longer epochs, which cost lag.
- A lookup into an index that has changed probes it before and after, which is a fifth of the probes' time. The second could be found from the changes.
- Fewer runs for the traces that are probed most.

## Wrong guesses
- **Streaming removed a limit that nobody had named.** One write that moves 5M ranks used to be stopped early, by the memory of its changes. Now those spill, so the epoch
  made them all first, and another table lagged by 41 s on that busy machine. A store's changes now count as steps as they are made.
- **So did computing windows on read.** The rehearsal's epoch used to fail on a window over 9M copies of a row. Now it passed, and the read after it, which had no limit, took the coordinator's heap.
- I expected the driver's fixed costs to matter. A turn of the guard, a task and a round together are a few percent; the fixed cost that matters is in the probes.

## Left open
- An overrun still sends all shards back to a checkpoint. An update writes no space until it ends, so a store could leave the barrier instead.
- If a write that has been published kills nodes only when it is replayed up to a set-aside view's freeze, the deaths are not counted again. That is as it was.
