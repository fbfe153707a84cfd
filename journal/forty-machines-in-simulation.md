# A stand-in for forty machines

**Problem.** Twice a fix has cost a factor of three to ten on forty machines, and no test saw it. At `f18330ba` writers there got 81% of their rate during the changes, and 1% in the worst 10 s,
while over half the cores were idle. `SlowBarriersTest` had three nodes, a tenth of the rate, and barriers of at most 1.2 s.

## What is simulated
`FortyMachines` runs the real coordinator, workers and balancer for 100 simulated seconds, and charges them the times of that run.

| | In the stand-in | Taken from |
|---|---|---|
| Writers | 16, each due to send 625 rows ten times a second. They wait for their answers, and catch up | The benchmark |
| Speeds | 33 to 100%, changing every 30 to 50 s | The balancer's ratings during the longest change. A rating is the share of time not stolen, to the power of 2.25 |
| Rows | An eighth of a sound machine's time, divided by its speed. Three times that in a generation's first epoch | Epochs were 21% of a profile of machines that were 46% busy. Cold epochs on a small cluster |
| Barriers | 0.5 to 3 s, whatever the rows. Half are under 0.8 s, and a tenth over 2.3 s | The range is that of earlier runs. The shape is a guess |
| Changes | One backfill after another, 3 s apart, with stages of 10 s. A save takes 1 s | A guess |

It leaves out spot checks, the network's rates, slow disks and the collector. Its backfills take no cores from epochs, but for the slow barriers.

A second mode, `SCANNED`, has backfills take each machine as long as its rows do. [That decided against the balancer](pieces-on-any-replica.md).

## What `f18330ba` does
One run for each row. `-Dsimulation.nodes` and `-Dsimulation.seed` choose another.

| | Rate | Lowest in 10 s | Worst lag, s | New generations in 100 s | Time to simulate on busy cores, s |
|---|--:|--:|--:|--:|--:|
| Aim | 99% | 95% | 5 | 1 | |
| The real machines | 81% | 1% | 11.9 | 2.7 | |
| 12 nodes, seeds 1, 2 and 3 | 96%, 92%, 17% | 11%, 30%, 2% | 6.3, 5.5, 6.5 | 1 | 40 |
| **16 nodes, as in `FortyMachinesTest`** | **79%** | **4%** | **5.3** | **2** | 61 |
| 20 nodes | 79% | 1% | 5.7 | 2 | 63 |
| 40 nodes, seeds 1 and 3 | 70%, 33% | 5%, 2% | 5.3, 6.6 | 3 | 96 |

So it starves the writers as the real run did, and its leaders move about as often. It does not reproduce the lag of 11.9 s, whose cause was not traced.
Sixteen nodes are the fewest of those tried that miss all four aims. On quiet cores the test takes 25 s.

**A wrong guess** was that messages among forty nodes would be what takes long to simulate. It is the rows, and `Checkpointer.canBeDurable`, which the coordinator works out for every shard each time that it asks whether writers must wait.
That was a fifth of the time with forty nodes, and the real coordinator does it too.
