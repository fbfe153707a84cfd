# Reading released folders

## The problem
The ledger, the planner and the storage are about to be replaced, and folders of `40f579d` and `3e0d3305` must still open. While the live
classes read them, any change could lose data unnoticed: two lines in the table layout lost 50 of 50 updates and passed every test.
So `upgrade.released` has its own copy of each old layout and rule. `ArchitectureTest` lets it use only `KeyCodec`, `RowCodec`, `Partitioner`
and the three small classes that those need.

## The log has steps, and no outcomes
Whether a transaction committed, or a migration began, was decided as its entry was applied, and was never written down. So a reader must decide
each again, just as the old ledger did. One wrong verdict on `BeginMigration` gives a new table another number, and its rows are lost.

| Option | Why not, or why |
|---|---|
| Ship the old jars, and run their `Ledger` in a class loader | Exact by construction. But that is the whole old planner and engine in every later release, and none of it can be read in the repository |
| Keep plans wholly opaque, and infer verdicts from later entries | It was the first plan, and fails on one rule. A plan is void unless it names the journal's first free number, and setting stores aside takes one number for each store that it forks. Knowing only "at least one", a plan made between two set-asides cannot be told from one made after both |
| **Keep an outline of each dataflow** | Its stores, their accumulators, and which columns of which stores each accumulator reads. No expression is kept. That is enough for the three rules that look into dataflows: that count, whether a version retains state (and so whether `Release` is void), and whether a swap ends at once |

Three things that looked like plain data were not:
- **A table's fingerprint** is a hash of its Smile encoding, and a write with a stale one is refused. Encoding the parsed tree again, with the same settings, gives the same bytes.
- **The SQL text** is not always in the log. When two migrations ran side by side, the second swap computed it with the parser. The new parser is stricter, so `OldGraphText` only cuts
  files into statements and finds their names.
- **A large load** has rows in its queue that are committed, but have no commit point yet. The tail includes them. Writes that went only to a twin are left out, as the load overwrote them.

Two checks stop a replay that has gone astray: a plan from a number that the replay never reached, and a published version that no swap led to.

## Checkpoints that are only staged
A checkpoint counts once its file is staged on two nodes, so a replica's RocksDB may be behind the log. In kills aimed at that moment, 42 of 96 replicas were.

| Option | Result |
|---|---|
| Merge the staged file over the read-only database with `SstFileReader` | Wrong. RocksJava 11.8.1 hides a file's deletions, and has no raw iterator. A block that was emptied would come back |
| Parse the file ourselves | Needs the block format, LZ4 and XXH3 |
| **Ingest copies into a scratch database of symbolic links** | RocksDB never opens an old file for writing. It takes room for the staged files only. A replica with nothing staged is opened read-only, in place |

RocksDB blamed the `MANIFEST` for a flipped bit in a table file's properties. So after any failure each table file is verified alone, and the failure names the one that is bad.
A damaged replica is not salvaged from the spare manifests, as the old build did: another node's copy is used, or the old build is started once more.

## How it was checked
The old `Ledger` was given a shadow, which got every entry and snapshot too. After each entry the two were compared: the verdict, the commit point, the first free number, the journal,
history, texts, fingerprints and set-aside groups; and the tail row by row, at least every twentieth entry and throughout each large load.

| Logs | Entries | Among them | Differences |
|---|--:|---|--:|
| The ledger's tests and 19 classes of the seeded simulation | 650,000 | 215 void beginnings, 552 swaps beside another migration, 83 set-asides with forks, 980 releases | 107, all one omission |
| Seeded simulation again, once that was mended | 450,000 | 195 void beginnings, 82 set-asides with forks | 0 |
| Random writes, loads and reservations, at each level | 1.6 million | 89,000 conflicts, 28,000 recounts, 4,700 reserved loads | 0 |

The omission was how far each scan had reached, which seemed to be of no use. It decides whether a migration's timeline gets a "saved" step. The simulation alone had one recount and 11 reservations,
which is why the random writes were added. Twelve short logs are kept with the old ledger's verdicts, for `OldLedgerTest`; they cannot be made again without a checkout of `3e0d3305`.

Clusters of four nodes of each release were killed four times, under small writes and a `COPY` of 500,000 rows, with columns widened and added on the way. The reader's rows were compared with those
that the old build served after a restart. All eight were the same, one in the middle of a large load's slice, and one with 500,000 rows in 128 files.

One thread reads 1 to 2.4 million rows of seven columns a second, in a heap of 48 MB (2.3 million rows, warm cache, a busy machine). It was not tuned: each block is decoded to objects and encoded again.
