# The compiler took a third of a node's time

## The problem
The new engine halved the cost of a write on the shards' threads, but a cluster's steady cores hardly fell. A profile of all threads showed why. On `parcels`, the JIT compilers took 61% of
the nodes' processor time in the first 20 s, and still 27-30% a minute later. Over nine tenths of that was C2, mostly in allocating registers and in loops. Its threads come and go, and have no name
in a profile by thread, so half of it had been missed. Operators are chains of small methods around loops, and each caller was compiled with its own copy of the whole chain.

## Options
Two nodes, 4M rows, 24,000 changes a second, from the start to the end of the 12 changes. One run each, side by side on an overloaded machine. Core-seconds:

| `FreqInlineSize`, `InlineSmallCode`, `MaxInlineLevel` | C2 | Shards | Backfills | All |
|---|--:|--:|--:|--:|
| 325, 2500, 15: the defaults | 186 | 109 | 34 | 597 |
| 100, 1000, 9 | 69 | 116 | 35 | 495 |
| 50, 500, 9, and loops unrolled at most 4 times | 43 | 107 | 40 | 453 |

The last is in the launcher. On 32 quiet cores, with five nodes, 10M rows and 60,000 changes a second, it had two runs and the defaults one, for each of two layouts of joins:

| | Indexes: defaults | Chosen | Lookups: defaults | Chosen |
|---|--:|--:|--:|--:|
| First build, s | 10.8 | 8.0, 7.5 | 12.2 | 8.0, 7.8 |
| 12 changes, s | 29.8 | 33.2, 30.4 | 26.2 | 29.4, 28.3 |
| Processor time of the whole run, s | 1,751 | 1,639, 1,494 | 1,664 | 1,432, 1,384 |

**It is a trade.** Cold work is a third quicker, and the changes, which come when most code is warm, were 2-12% slower. A node of four cores, or one that has just restarted, gains most.
A cache of compiled profiles for nodes was not tried: JDK 25's saves the profiling, and not the compiling.
