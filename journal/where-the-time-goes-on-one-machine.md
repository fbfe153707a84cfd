# Where the time goes on one machine

## The question
`parcels` at 20M rows takes 0.57 times DuckDB's time, and the target is 0.25. `larkspur` had not been timed since release 0.5. Is the rest work on rows, or waiting?

## The table
Five nodes on 32 quiet cores at `f06e04a9`, with 60,000 changes a second, which was held. Each column is one run, from the timelines of `shunt bench`. The command is what those leave of the time to live.

| Seconds, over all changes | `parcels`, 20M rows, 12 changes | `larkspur`, 40M rows, 14 changes | What goes on |
|---|--:|--:|---|
| The command | 2.9 | 3.3 | Of about 0.2 s on three cores: the launcher 0.03, the JVM and its cache 0.07, the arguments 0.05, the login 0.025 |
| Planning | 2.1 | 2.1 | One thread. A third of `larkspur`'s lowers the whole graph, and `--allow-rebuild` makes three plans |
| The estimate | 1.6 | 0.6 | 0.7 s is change 11, which is planned and estimated twice |
| The start | 0.8 | 1.0 | Mostly the rest of an epoch of writes |
| Backfills | 6.8 | 2.9 | 56 and 13 core-seconds. Long stages get 10 to 14 cores, beside writes, compilers and the rehearsal. Short ones wait for writes |
| Epochs between stages | 0.3 | 0.3 | |
| The last checkpoint | 1.7 | 0.9 | 0.05 to 0.2 s each. One took 0.65 |
| Rehearsal and check, beyond the build | 0.5 | 0.9 | |
| **Took** | **16.8** | **11.9** | |
| The limit for the work that they did | 3.3 | 1.5 | The core-seconds on the 24 cores that steady traffic leaves, an empty JVM of 0.04 s for each change, and a checkpoint of 0.05 s for each of the nine that build |

## What was done
[Planning remembers, and writes gather through short stages](short-stages.md). The first took a tenth off planning here, and the second 0.5 s off `larkspur`. Neither stands out of the noise of `parcels`.

## What stands in the way
- **Three fifths of `parcels` and three quarters of `larkspur` are outside the backfills,** in six serial steps, of which only the command is over a fifth. The command and planning alone are 5 s, where the target for `parcels` is 6.9.
- **The command** needs a resident client, or one without a JVM.
- **Planning, the estimate and the rehearsal have flat profiles,** and run cold. A sixth of planning is calls through interfaces, in streams. Half of a long rehearsal is the search for rows, on one thread.
- **A backfill's profile is flat too** ([cheaper passes](cheaper-passes.md)): half of it is lookups, and no method has over 8%.
