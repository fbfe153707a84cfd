# What each store costs

## The problem
A trial found a view of 25 rows that held 45 MB, and nothing said in which stores or by which key. In the same trial the console sampled every store for one view's
size. On the earlier engine that went on for three minutes after the browser was closed, and cut ingest from 8,000 rows a second to under 900.

## Rows and bytes
Runs know both, so they are added up and not sampled. A sample of groups sees only their totals, and would miss the values behind a `MAX`.

## Processor time
| Option | Why not |
|---|---|
| The samples that `ShardGuard` takes anyway | This was the first guess. But it takes one only after 2 ms on one thread, so on many small shards nearly all time would count for nothing |
| The thread's clock at each turn | A system call for each store, shard and epoch |
| **The wall clock for turns under 2 ms, and the samples for longer ones** | Chosen. A turn that waits for a core is nearly always a long one |

It adds two reads of the wall clock and one addition to a turn. Nodes keep a minute of sums, and send nothing until they are asked.
On Larkspur at 100,000 rows and 500 changes a second, on 16 shards, where turns are many and short, all that had 9 of the 4,038 samples in one profile of a node.

## The heaviest key
A sketch on the write path would cost something for each row. A trace can count the rows of a key from two blocks of each run, so the keys of 32 evenly spread rows are counted when
somebody asks. A heavy key makes its shard full, so only two shards of a node are probed, however many it has.

## Ending with the page
Cancelling would have had to cross HTTP, the gateway, the coordinator and each worker. Instead the page asks only about the view that is selected, so there is no long request to cancel.
On that Larkspur, on two shared cores, one view takes 42 ms at the median and 198 ms at most, against 925 ms for all. `shunt.stores`, with the keys of all 255 stores, takes 0.2 to 0.5 s once it is warm.
