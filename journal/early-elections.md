# Electing at once when the coordinator's process has ended

**Problem.** A killed coordinator stopped acknowledgements for 3.6 to 8.9 s, and the aim is 2.5. In one traced run (three nodes of one core, `parcels` at 70% of capacity)
the followers saw their connections break within 30 ms, and then sat out Raft's timeout of 1 to 1.5 s.

| Option | |
|---|---|
| A shorter timeout | A pause of the collector or a stolen core would then cost an election, a generation and a replay. Not built |
| A follower stands when its connection breaks | One cut link would depose a sound leader, and all followers would stand together and split the vote. Not built |
| **It stands when a majority is refused by the leader's machine** | Chosen. A slow disk or a pause never closes a port, so neither can cause it |

A broken link is dialled again at once, and not at its next tick. A follower that is refused asks the other voters in a pre-vote. Each grants that early only if it is refused
too, and only to a longer log or, among equals, a lower number. So exactly one has all the answers, and it asks Ratis to start an ordinary election. A voter of the
last release refuses such a pre-vote, and the timeout decides as before; no message is new. The new coordinator also skips its 0.2 s of grace for a node that it finds is not running.

**A wrong guess:** that the order of claims was enough. A follower that has stood has no leader, and grants any pre-vote. In an independent test (model-run) the second follower asked in that moment,
both stood, and the split vote cost 4.5 s. So one that has supported another now does not stand early itself. Most of those seconds were a wait for the dead node's vote, which now gets 0.2 s.

One run of each, on a machine with about as much other work as it has cores. The offered rate was 31,200 and 26,200 changes a second.

| Seconds from the kill until | Before | After |
|---|--:|--:|
| A new coordinator | 1.45 | about 0.6 |
| Its generation starts | 2.0 | about 1.1 |
| The replay ends | 5.2 | about 2.9 |
| The longest gap in acknowledgements | 5.5 | 3.0 |

With light traffic of inserts alone, the longest gap was 2.0 to 2.8 s in six kills before, and 0.7 to 1.0 s in ten kills after, each of which took one term.
Now that a `DELETE` no longer waits for the replay, the busy cluster's gap was 1.2 s in one run.

Only the table's first two rows are this change's: the replays had 73,000 and 56,000 writes. The rest of that gap was the replay, for which each `DELETE` then waited.
A machine that loses power or is frozen refuses nothing, and still takes the timeout.
