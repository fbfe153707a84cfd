# One deadline for a write

## The problem
[One row held up all views for up to 25 s](bugs/each-try-had-its-own-limit.md). Every limit bounded one try on one node, and nothing added them up.
A plain timer would end that, but a pause, crowded cores or a cold replay would then set sound views aside, and add a catch-up to a cluster that is short of time already.

## The clock
| Option | Why, or why not |
|---|---|
| The wall clock | A pause of 3 s, or a machine that loses half its time, blames whichever store is running |
| Processor time of the node | It grows with the cores: a repricing on 32 of them would have 0.1 s |
| Processor time of one shard | Sixteen shards that share two cores take eight times as long as any of them |
| **Each shard's processor time, divided by the number of shards at work** | Chosen. It is the wall clock of a node that has its cores to itself, and stands still while a thread waits. The coordinator has the same figure in `EpochWork` |

Its price: on cores that others take, a heavy write holds up the views for that much longer. With half the machine's time stolen, and the collector and compiler on the same two cores, 2.6 s on this clock took 9.2 s.
A node gives up after 9.8 s by the wall clock, but only if its own has passed 3 s.

## The allowance
The coordinator gives an epoch 3 s, plus twice what the write window has priced its rows at, plus 4 ms for each row without a price, up to 7 s. So an epoch of steady traffic must cost five times its price to fail.
Aborting such an epoch is pure loss, as its rows have to be computed anyway.

Only *fan-out* counts in full: the time of stores that take far more steps than the written rows explain. Other work may take 7/3 as long, since it is slow mostly in cold code.
A replay has no allowance, unless it repeats a try that had one. An epoch with a part of a large load has 7 s.

After an epoch has passed this or any other limit:

| If | Then |
|---|---|
| At most half of the allowance is spent, and several transactions wrote tables above the blamed stores | It is split. The parts share what is left, and once that is gone the rest run as one |
| Otherwise | The blamed stores fall behind. The next try has what is left, and at least 0.75 s and its price |
| That fails too, and the time is up | All stores below the written tables that lead to the blamed ones fall behind |

We first meant to let all of those fall behind at the first failure. But mostly one view is to blame, and a plain total over the same table would then stop with it. The second try costs under a second.

The limits on steps and bytes stay. They stop a foreseen join before it has begun, and protect the heap.

## What it does not bound
- Each node has its own clock. A write that takes 2.9 s at one level on one node, and as long at the next on another, passes.
- The clock is read between batches, and a sort of long values is not interrupted. Those are bounded by their bytes.
- Below feature level 7 only untried transactions have an allowance, as older nodes count a pause against it.
