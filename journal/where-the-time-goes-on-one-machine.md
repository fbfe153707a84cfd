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

## Release 0.7
Another such machine, at `c312afe1`, alternating with 0.6. Each cell is the median of [three runs](../docs/results/one-machine-0.7.txt), with 0.6's in brackets, so a column need not add up.
`parcels` and `larkspur` have 20M rows and 60,000 changes a second, and the others 10M and 20,000. The rates were held.

| Seconds, over all changes | `parcels` | `mobile-usage` | `larkspur` | `streaming` |
|---|--:|--:|--:|--:|
| The command, and all else that the timelines leave | 2.5 (2.9) | 1.7 (1.8) | 3.0 (3.2) | 1.4 (1.6) |
| Planning | 1.7 (1.6) | 0.5 (0.5) | 1.3 (2.1) | 0.3 (0.4) |
| The estimate | 1.5 (1.9) | 1.1 (1.1) | 0.6 (0.6) | 0.8 (0.9) |
| The start | 0.6 (0.5) | 0.1 (0.1) | 0.6 (0.6) | 0.1 (0.1) |
| Backfills | 7.4 (6.3) | 9.3 (8.1) | 2.0 (2.0) | 5.8 (6.2) |
| Epochs between stages | 0.3 (0.2) | 0.2 (0.2) | 0.3 (0.3) | 0.2 (0.2) |
| The last checkpoint | 0.9 (1.0) | 0.8 (0.9) | 0.8 (0.9) | 0.5 (0.6) |
| Rehearsal and check, beyond the build | 0.4 (0.5) | 0.0 (0.0) | 0.9 (1.0) | 0.0 (0.0) |
| **Took** | 15.2 (15.2) | 14.0 (12.7) | 9.2 (10.6) | 9.0 (10.0) |
| The backfills' core-seconds | 53 (54) | 92 (85) | 8 (8) | 63 (69) |
| The limit, as above; each change of the graphs of events has a checkpoint | 3.1 | 4.6 | 1.4 | 3.3 |
| DuckDB | 29.1 | 10.0 | 6.9 | 6.6 |
| The aim for this release | 10.2 | 7.0 | 6.9 | 6.6 |

**No aim was reached.** They were 0.35, 0.7, 1 and 1 times DuckDB's time, and the results are 0.52, 1.4, 1.3 and 1.4. One build's runs differ by up to a fifth, so only `larkspur`'s planning stands clear of the noise:
1.3 to 1.6 s against 2.0 to 2.4, by [lowering only what changes](what-an-edit-reaches.md#lowering-only-what-changes).

### What stands in the way now
- **The backfills do as much work as they did,** and get only 7 to 11 cores while they last, or 4 in `larkspur`. They are two thirds of the two graphs of events.
- **`mobile-usage` may have become slower.** It was so in two pairs of three, and its backfills were in all three: 8.8, 9.3 and 9.7 s against 8.1, 7.9 and 9.5. We did not look for the cause.
- **The command is still about 0.2 s a change,** of which the JVM and the driver are [0.125](command-start-up.md#a-fourth-look). With planning it is over a quarter of `parcels`, and nearly half of `larkspur`.
- **Planning `parcels` gained nothing,** as its large changes reach most of its views. `larkspur` still waits for [the rehearsal's search](rehearsal.md#the-search-which-ends-last).

### Is `mobile-usage` slower?
Its backfills took longer in all three pairs above. So `bfa35823`, from before the work on speed, ran against `fc4f46f7`'s code, four times each with one seed: 14.4, 14.4, 13.7 and 14.4 s against 13.6, 12.7, 26.2 and 11.9.
The 26.2 lost a fifth of its machine to the host, and did not hold its rate. So the whole is no slower. Change 03 is: it took 9.5 to 12.6 core-seconds for 8.4 to 9.1, and we have not looked for the cause.
