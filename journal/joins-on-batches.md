# Joins on batches

## The problem
A join was written three times: row by row for epochs, row by row for reads, and on batches for backfills. In an epoch it made objects
for each key and each pair, and joins took 34 of the 91 µs that the shards spent on a change. The layout that leaves facts where they are
also needed a new operator, for many lookups at once. Now `JoinOperator` and `LookupOperator` serve all of these.

## Decisions
The rejected options were reasoned about, and not built, unless a figure is given.

| Question | Chosen | Rejected, and why |
|---|---|---|
| A join's changes | Each side is retracted, inserted and untouched rows. Changes meet untouched rows, and changes of their own sign | DBSP's `ΔA ⋈ B + A' ⋈ ΔB`. It makes pairs that never existed: 20,000 rows that leave one side while 20,000 enter the other can give 800 million rows that cancel. It also probes a table for keys whose rows are among the changes |
| Whether a row has a partner | Read 2 of its key's rows, then 16, then 128, until it has one | A count for each key. That is more state to write, and says nothing once there is a condition |
| Changes that exceed memory | Scan the join before and after | Cutting them by key. A copy's changes have another key than the facts, so it would serve only one operator |
| A fact that several changes touch | Sort the prefixes that lead to it, and derive it once as an update | Deriving it for its first cause only. That needs no memory, but reads the fact once for each cause |
| A scan that probes a copy | Each batch that looks keys up also loads 32 rows of the copy for each fact, until all is in memory or it does not fit. 110 ns a row, against 650 by lookups alone | Deciding by size. A read of one key and a whole scan use the same cursor, and only the caller knows when it will stop |
| The loaded copy's index | For one integer, a directory by its high bits. Otherwise a hash table | Always hashing. Dense ids would lose their array access, and neighbouring ids their cache line |
| Long values | Try a whole batch in 8 MB, and a quarter of it if that fails | Weighing rows first. What a filter or a lookup will make is not known until it has run |
| Finding crowded keys | Count a key's referrers at one write in 64, drawn by the row's hash | Counting at each write, which turns a blind append into a probe |
| Which keys are marked | Those with over 256 facts, and over a 1,024th of the shard's | 256 alone. At 2M facts a shard, an update that touches 300 of them would cost a scan of all |
| How long a mark stays | Until its key's last fact has gone, by a count | For good. Keys such as a day or a batch would leave marks without end |

## Figures
`JoinBenchmark`, in the engine's tests: one thread, a million facts of four integers, each store one packed run in a file in memory.
**The machine had a load of 55 on 32 cores, and repeats differed by up to a factor of two.** The roofline is the bare reads beside each.

| Scan | ns a fact | Bare reads |
|---|--:|--:|
| Left join, one to one / one to many | 47 / 51 | 18 |
| Semi join | 37 | 18 |
| Lookup beside the facts | 30 | 18 |
| Lookup in a copy of 30 rows | 15 | 12 |
| Lookup at random in a copy of a million rows, with loading it | 113 | 18 |
| The same, if the copy does not fit | 649 | |

| Updates in an epoch, ns each | 5 | 50 | 500 |
|---|--:|--:|--:|
| One bare lookup | 890 | 830 | 400 |
| Left join, one to one | 1,340 | 530 | 480 |
| Semi join | 1,300 | 410 | 300 |
| A fact with three lookups (3 probes) | 2,460 | 1,740 | 970 |
| A row beside that fact (3 probes) | 3,650 | 1,820 | 1,450 |
| A row of a copy (6 probes) | 9,010 | 3,400 | 2,880 |

An update of a marked key that has 33,000 of the million facts takes 55 ms, or 1.7 µs for each of its facts.
So an epoch's joins cost about their probes, and a few microseconds for each source. A scan costs 1.2 to 2.8 times its reads, unless its copy is large.

## Wrong guesses
- I took an epoch's changes always to fit in memory, as they had to before. But a patch derives its differences through the same call, and
  those can be half of a store. Hence the two scans.
- Loading a copy was to give up quietly when memory is short. A query's memory is refused with an SQL error, which would have failed the read.
- An update that leaves the wanted columns alone seemed safe to drop. If a copy has two rows for the key, it can change which comes first.

## Left open
- A backfill of referrers still shuffles and sorts the rows of crowded keys, and drops them only when it attaches. Marking where the rows are read
  would need counts across batches: in one batch of 1,024, an order with 40 parcels looks like a tariff.
- A copy that does not fit is probed 1,024 keys at a time. Out of the page cache that is random reads; sorting larger pieces of the facts would help.
- Each source that reads a marked key scans the facts by itself.
- A hot key's partners are read again for each batch of the other side, even if a filter leaves few of them.
