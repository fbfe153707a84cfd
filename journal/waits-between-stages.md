# The waits of a migration on uneven machines

## The problem
On forty machines at `2a98fe00` the 12 changes of `parcels` took 159 s. Half of the machines had scanned after 66 s, 90% after 96.5 and all after 111.5. Estimates took 9.2 s, of which change 11 had 5.4.
The stages lasted 127 s. The mean node's threads were busy with them for 79 s, which is the limit for any way of spreading that work.

**Nothing below was timed by itself on real machines;** [forty](where-the-time-goes.md#07-against-06-on-one-set-of-machines) ran the sum of all. The figures are from a simulation, from counts, or from three nodes on four crowded cores.

## Followers help before their own pieces have run out
A leader sorts and writes all its shards' rows, whoever scans them. That is over a fifth of a backfill. By the profile, a machine that loses 45% of its time has 0.7 cores left for backfills, where a sound one has 2.3.
So when its followers were done with their own pieces, its sorts alone still needed half as long again, however many helped. And those followers' own followers had nothing to take.

Leaders now tell their followers, every 150 ms, how long the rest of the scan would take them. A follower joins if that is a third more than its own rest of the same scan, and 0.6 s more. It then borrows whenever it is ahead.

| It does not | Because |
|---|---|
| Compare whole backlogs | A scan that has not begun has no known cost, so a node that had just begun the next one would seem far ahead |
| Go by the last piece | A shard's first pieces load its copies. They are left out, and the others are averaged |
| Join before each thread has done three pieces | Slow nodes took themselves for twice as fast as they were, and helped each other |
| Join without room for the copies, or while it is being helped | Its own scans would wait for that room; it has its helpers' rows to sort |
| Borrow while it has a more urgent scan | Borrowed pieces go before all its own |

The simulation is [a variant](spikes/uneven-scans.patch) of `FortyMachines`: 20 nodes, of which four lead five shards, at speeds from the real run, with no writes. A sound node scans for 5.2 s.
A join costs the follower 12% of a shard's scan, a borrowed row costs it 85% of an own one, and the leader 22% for the sort. Each figure is the mean of four changes, with one seed.

| The long stage, s | Machines 0-19 | The same, later | 19-38 | 20-39, the most robbed | Joins | Rows lent |
|---|--:|--:|--:|--:|--:|--:|
| Before | 7.68 | 7.56 | 8.38 | 12.68 | 12-20 | 3-8% |
| Join at 1.5 times | 7.09 | 7.24 | 7.40 | 11.27 | 15-26 | 7-16% |
| At 1.25 times | 6.88 | 6.98 | 7.30 | 11.47 | 22-34 | 12-20% |
| At 1.15 times, and 0.36 s | 6.63 | 6.81 | 7.45 | 11.37 | 35-45 | 21-25% |
| **As it is, at 1.33 times** | **6.78** | **7.33** | **7.28** | **10.30** | 18-26 | 10-16% |

The middle rows lack the last three rules above. The last row is of `3c2ae4c1`, which has other changes too, so **the gain by itself is the middle rows' 4 to 14%.**

**It depends on what a join costs.** With 20% for the copies, and the sort charged to both nodes, it was 4 to 6%, and nothing where the slowest machine's sorts alone outlasted all else. That is what [the first try](where-the-time-goes.md#tried-and-not-taken) found.

**It costs** two to three times the borrowed rows, which cross the network even if they would have stayed on their shard, and more of the followers' files in the page cache. The simulation has no cold pages. Stages of under about a second are as before.

## The last few tasks take turns
A shard's last merge is one task, and tasks that had begun ran to their ends. So five shards on four threads took as long as eight, on the four nodes that are last anyway. With fewer than twice as many tasks as threads, they now take turns.
By counting steps, 200 rounds become 125 (`TaskQueueTest`). Up to `2 × threads - 1` merges hold buffers at once, where `threads` did. A pass that cannot be cut still waits for a free thread.

## No close look at a plan that loses
Change 11's patch got a glance, a closer look that counted keys and ran the model twice more, and was then replaced by a second copy, which got a glance. The forks are now chosen first, and the closer look is taken only if the patch stays.

| Change 11, at 3M rows, s | Glance | Closer look | The second plan, and its glance |
|---|--:|--:|--:|
| Before | 1.9 | 8.5 | 2.2 |

So two thirds of that estimate go, which would be about 3.5 s on forty machines. It fell from 4.3 s to 1.6. `SecondCopyTest` counts the surveys.
In one run the glance built ten stores anew and the closer look nine, so the choice rests on fewer rows now, as it always did for changes of under 15 s.

**A second copy without a budget is admitted at a glance,** as before, even if a count of its join's keys could show that it will not fit on the disks. A closer look at it would take most of the gain back.

## Tried, and not taken: writes wait for a stage's end
A stage that ends during an epoch of writes waits for the rest of that, and the timeline counts this as backfill. Nodes told when a backfill's last piece had begun, and writes then waited once ([the patch](spikes/writes-wait-for-a-stages-end.patch)).

| `FortyMachinesTest`, one seed | Writers' rate in the worst 10 s | A change, s |
|---|--:|--:|
| Without | 99.9% | 27.2 |
| Even a full epoch waits, for up to 0.7 s | **67%** | 27.4 |
| Only one that is not full | 99.9% | 27.6 |

Its stages are held up after their last pieces, so every such wait is in vain there, as it is behind any long last merge. The first form costs the rate. The second showed no gain, and was not tried where it could have one.

## Wrong guesses
- That ranges and attaches were noticed late. Between epochs each node holds a call open, and the simulated coordinator began the attach 12 ms after the last node's news. Only a running epoch delays it, and that is also most of a start's 0.7 s.
- That a change without a budget need not wait for its estimate. The glance chooses the plan, so only the closer look could go.

## What stands in the way
- **Sorts cannot move.** On the most robbed machines the stage still takes twice a sound node's scan.
- **Nothing is lent before the first checkpoint after a stage's start,** which is a second or more. Stages of 2 to 3 s gain little.
- **A leader's own threads also read the shards that have helpers.** Those then run out first, and a helper has to load another shard's copies, or can help no more.
- **The coordinator's cores stay idle.** It follows the very shards that make four nodes lead five, but is no member of the generation, and writers wait for its machine. Not built.
- **No backfill starts or is attached during an epoch of writes,** which lasts about a second there.
