# Telling a busy link from a slow one

**Problem.** On 40 machines with no fault injected, all shards went back to a checkpoint 13 times in 17 minutes of migrations, and 873M rows
were read again. Eight times a node's network was called slow, most often on the two fullest nodes, within seconds of a migration's start. Five
times leaders were moved back afterwards. The network's canary is a round trip, and that waits behind all that the cluster itself has sent.
Moving a hot shard only fills the next node's link.

## Reproducing it
The simulation's network had delays and no bandwidth, so it could not show this. It now has a queue for each direction of a capped link.
`BusyLinkTest` sends streams of bytes through it, in place of a real shuffle. Of its first 15 cases, 12 failed.

`promises/probes/busy_link_called_slow.py` has real processes and a real migration: 400 MB join one key, over links of 200 Mbit/s. Its first two forms showed nothing.
- With the cap on the loopback device, and BBR, the queue stayed at 120 kB for each sender, or 20 ms. It took a queue on another device, and Reno, to get 80 to 140 ms.
- With five nodes, the hot node and its two replicas are a majority, so their round trips become the usual ones. It took eight. That is why small clusters hardly saw it.

| Build | False alarms | Returns to a checkpoint | The migration, s | A link that then falls to 20 Mbit/s is found after, s |
|---|--:|--:|--:|--:|
| `3e0d3305` | 4 | 6 | 92.9 | 3.9 |
| With the link's rate, and overdue reports judged by the coordinator's own connection | 1 | 2 | 83.1 | 3.9 |
| With the rate sent unasked | 0 | 0 | 50.6 | 4.3 |

These are single runs, with eight nodes on four cores of a busy machine. The first has the pattern of the 40 machines: the verdict followed the hot
shard from node to node, and two of the six returns only moved leaders back. So moving back needed no change of its own.

The promise check's `slow` held with seed 4471, at a load of 59 on 32 cores. Its four verdicts were those of its four faults.
`3e0d3305` was run with the same seed, at a load of 112, and broke P3 with a lag of 11.1 s. So the two runs compare only roughly:

| Capped link | `3e0d3305` | Now |
|---|---|---|
| A follower's, at 500 kbit/s | Called slow after 5 s | Lost its shards after 4 s, as silent, and called slow after 9 s |
| The coordinator's, at 1 Mbit/s | Called slow after 9 s | Called slow after 9 s |

## Three causes
1. **The node's own link is full.** Each node now reports the bytes a second that its sockets carry, beside its round trip.
2. **The two peers that it times are full.** The others were asked only after 250 ms, which is far over the mark, and this node carries too little to be excused.
   In simulation it was called slow together with them. After a long round trip it now turns to the next two.
3. **The probe waits in the coordinator's socket.** That holds up to 4 MB of the shuffle, and gets one sender's share of the link. So the report is overdue.

## What is a normal rate
| Option | Verdict |
|---|---|
| A higher mark for round trips | The queue grows with the number of senders, and a capped link's is no longer |
| No verdicts during a migration | A slow node does most harm then |
| What the other links carry now | Epochs wait for the slow link, so all carry as little as it does |
| A canary for bandwidth | It would clog the link that it is meant to find, and a token bucket lets a short burst through |
| A fifth of the most that the other nodes have received, and at least 80 Mbit/s | Chosen. Loads and checkpoints show a link's capacity for nothing |

Only the last was built. A fifth is the same five times that makes any canary slow. The floor is for a cluster that has never carried much. It is a judgment:
eight times the fastest link that the checks cap, and under a full link of 100 Mbit/s.

## What failed
The first fix for overdue reports took the last report's rate, limited to what the coordinator's own connection carried, times the number of senders. It passed in
simulation, and gave a false alarm on real processes: 7.6 MB/s, for a link that carried 25. The last report can be from before the shuffle, and a
report is overdue just when that connection gets less than its share. Only the node knows its rate, and the way back from it is free, so it now sends that unasked.

A connection of its own for probes would also do. It was not built, as finding dead nodes rests on the probe sharing the fate of the other calls.

## Costs, and what is not known
- A link that only adds delay is not found while it carries a normal rate. It is once the delay has brought the rate down. This was not measured, as the machine's kernel has no `netem`.
- A busy node whose link fails is believed for up to 1.5 s more. In simulation it loses its shards within 5 s.
- A node that fills a sound link by fetching replicas no longer counts as slow, and so no longer fetches in small pieces.
- The 40 machines were not run again, and nobody measured their links' rates. Their tunnels take cores, so a link may have carried under a fifth of its best,
  and would then still count as slow. The verdict now logs both rates.
- A disk that the node's own spills hold up could be blamed in the same way. That has not been seen, and is unchanged.

## When the thin link is the coordinator's own
**Problem.** The promise check's `slow` had a lag of 14.2 s with the coordinator's link capped at 1 Mbit/s. Nobody called it slow, and an election replaced it after 11 s.
Capping the coordinator again and again showed that in 1 of 5 caps, and in 4 of 6 with its comparisons logged. At that rate a round trip takes 0.4 to 2 s. Heartbeats still come often enough for Raft, and no connection falls silent.

| Cause, from that log | Fix |
|---|---|
| The others' reports waited in the coordinator's link. After 3.5 s they counted as long round trips of **their senders,** and such a peak counts for 10 s. So all looked alike | A coordinator whose own round trips are long concludes nothing from a late report |
| A verdict needed reports that were asked for after the suspicion. Those took up to 5.3 s | Each report also has its node's latest round trip, which rises two seconds before the median. After 1 s of suspicion, a quick one confirms it |
| Reads stayed on the old coordinator's shards for 3.5 s more, while its successor awaited its first report | After a failure it waits 1 s. A planned handover, which leaves nothing to replay, keeps the 3.5 s |

**A wrong guess:** that the second needed only a timeout. With 1 s of silence as confirmation, `OneNodeSlowTest` saw the coordinator hand over when all links were equally slow. The report that says so is just as late.
Letting the followers depose it, as they do [a dead one](early-elections.md), was not built: only the coordinator knows whether its link is thin or busy.

Three nodes shared three cores, at a load of 45 to 125 on 32, where the worst lag without a fault was 5 to 7 s. Each row is one run, with caps of 1 to 8 Mbit/s.

| | Caps | Lags over 10 s | Worst lag, s | Worst wait to write, s |
|---|--:|--:|--:|--:|
| Before | 5 | 1 | 13.3 | 7.7 |
| Before, with the log of comparisons | 6 | 4 | 18.1 | 13.2 |
| The first two fixes | 6 | 2 | 12.8 | 7.3 |
| All three | 6 | 1 | 11.7 | 7.3 |

The verdict now comes 3.3 to 4.6 s after the cap. **What is left** is the handover, which goes through the same link and took up to 3.7 s. The one late read was of every row of a view, and began before the verdict.
The second fix needs feature level 6.

With all three, `slow` held with its failing seed, 16183, but a write waited 9.7 s. It had begun to wait 4.5 s before the cap, while others on its node went on. Its writer had lost two transactions to an earlier fault,
and two more waits of 5.1 and 5.2 s in our records also came after a bad link. A failed transaction's message that gives up its row locks is not sent again, and the coordinator kept them for 15 minutes, so the next `DELETE` of such a key
sat out the 5 s for an idle holder. A lock is now dropped after 7 s unless its node reports the transaction as open. The record has no keys of locks, so we staged it: a transaction is rolled back
just after a call from its node has met a reset. Nine seconds later a `DELETE` of its key took 5.05 to 5.48 s before, and 0.02 to 0.29 s after, in three tries each. A reset alone does not lose the message.
