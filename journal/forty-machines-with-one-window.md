# Forty machines, with one write window and credits

## The question
At `f18330ba` the 12 changes of `parcels` took 965 s on forty machines, writers fell to 1% of their rate, and over half the cores were idle.
The write window, credits on each node and scans by followers have since been tried only in the simulation, whose barriers and speeds are guesses, and on one machine, whose nodes are equally fast and share their cache.

Do writers keep their rate on real machines, and where does a change now wait? The slowest of forty sets each barrier, and copies grow with the shards, so a smaller cluster would not tell.
The run takes the same forty machines of 4 cores and one for the client, with 3 billion rows and 100,000 changes a second.

## The run
Commit `49354715`, once, with no fault: [the report](results/parcels-3B-49354715.txt), and [the timelines](results/parcels-3B-49354715-timelines.txt). It took 65 core-hours.
The machines were not those of `f18330ba`'s run. They lost 10% of their time to neighbours, and five lost 23-42%. Four ran a profiler.

| | `f18330ba` | `49354715` | Backfills, core-s | Idle share |
|---|--:|--:|--:|--:|
| Change 05, s | 255 | 39 | 1,165 | 43% |
| 06 | 84 | 28 | 1,505 | 30% |
| 08 | 60 | 26 | 900 | 40% |
| 09 | 112 | 12 | 457 | 38% |
| 10 | 45 | 15 | 490 | 41% |
| 11 | 359 | 99 | 4,781 | 33% |
| **All 12** | **965** | **260** | 10,005 | 40% |
| Of that, checks | 326 | 0.5 | | |
| First build | 308 | 205 | 10,907 | 21% |
| Load, rows/s | 7.6M | 6.9M | | |
| Changes/s during the changes; the lowest in 10 s | 81,467; 1,000 | **80,100; 18,125** | | |
| Changes/s in the 30 s before them | 125,457, catching up | **54,916** | | |
| Worst lag, s | 11.9 | 7.8 | | |
| Generations | 48 | 2, both at the start | | |

The totals and 662 invariants were right, and no read failed. **The rate was not held, so neither time counts toward the target.**

**The roofline.** 10,005 core-seconds are 63 s of 160 cores, or about 85 s beside ingest and the neighbours. The changes waited 211 s for backfills, 21 s for epochs and 10 s for estimates.
In each stage the busiest node worked 1.4 to 5 times as long as the mean, although followers did borrow pieces. It was one of the five robbed machines, or the one with the largest shipper.
Change 10 writes 1 MB, but reads 1.8 billion rows: it regroups all parcels, through their lookups.

## Why writers were held
We ran the traffic twice more on the same cluster, without a change, and after the merges of the first build had ended. Those runs rewrote rows of the first, and had its counts removed, so their invariants say nothing.

1. **The rate then just held,** at 100,041 a second with a median lag of 2.1 s. Epochs crept from 0.5 s to 1.8 s, and the window filled, by its limit on the replay.
2. **One or two machines set that pace.** In 20 s the median node's shards worked for 1.3 s, and the two worst for 20 s and 9.5 s. Those had lost 45% and 49% of their time.
3. **Two thirds of their work was one ranking's pages.** `top_shippers` has a few large partitions, and each page that was revised opened a cursor over all runs.
4. **Large merges took 26-37% of a sound node's work** in the 30 s after the first build, when the robbed machines were 76-87% busy. That they caused the low rate then is likely, and was not shown.

**Wrong guesses.** The simulation gave every row the same price on every node, so it knew no hot store, and no work that stays when the rows are fewer. And we expected page faults, as a node's files are twice its cache: there were at most 8 a second.

## Changed since, and not run on real machines
- A top-N that was only retained for `revert` had lost its limit, and so kept pages of all its rows. That is probably item 3. It cannot explain the 30 s before the first change.
- [The window](write-window.md) asked for room for four times slower cores even of the node that was slow already. In a simulation of that, the rate rose from 33-76% to 98-100%.
