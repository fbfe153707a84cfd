# Setting aside views that cannot be kept fresh

## The problem
An epoch that failed was run again, for ever. A 300 kB `INSERT` into a self-join (400M pairs) or one `UPDATE` of a row with
2M partners in twelve views filled the heap in every replay. A drop did not help: the dropped view was retained for a revert,
and so still computed, and a redefinition needs epochs in which the old view is live.

## Choices
**Count steps, not seconds or bytes of heap.** A paused or slow node would trip a timer, and a view must never be set aside
for a fault. The heap's use cannot be laid at any store's door. So each store's input counts the rows that it sees and the
entries that it makes, and what exceeds the share that the epoch's writes explain is summed per node. The price: a slow
expression is not noticed. The weights (16 steps an entry, one entry per kB of heap) are estimates, checked only by the runs below.

We first meant to charge a join for every store below it, so that only the node with the hot key need count. That would set
aside Larkspur's views for ordinary updates, as its joins collapse into few groups with 200 views below. Not built.

**One split, not a bisection.** Only a single transaction's fan-out should set a view aside. Finding that transaction among
a thousand by halves costs ten replays of about a second. An epoch is run again in 16 parts, and a part with at most 64
transactions takes the blame. So a few heavy transactions within some 15 ms can count as one.

**Beside the journal, not a migration.** The obvious design starts a rebuild-class migration at the point before the write.
But a rebuild cannot be dropped halfway, so the drop of a view whose rebuild never ends would wait for ever; and another
migration may be running. `SetAsides` is a separate list in the ledger, laid over whichever dataflow is in force. The way back
is then an ordinary migration, which can be rolled back at no cost.

**Hide the stores from the planner.** It knows state by its normal form, and would happily reuse a store that has missed
writes. Teaching every rule to avoid some stores would spread the matter over all of them. `SetAsidePlanning` plans as usual,
and if the plan touches such a store, plans again from a version that never had it.

**A stall is 30 s without a publication.** A node that dies in each replay blames no store, so a waiting migration then
has its own views set aside. Our first sign of that, four generations without a publication, also came from plain faults in
3 of 460 simulated storms. The ledger now remembers when the frontier last moved.

That was not enough. Longer storms with slow nodes set healthy views aside in 3 of 120 seeds, as five generations were started
in 30 s and most were lost with their coordinator. The one such seed in the default run had stopped failing only because other
changes shifted its timing. Now the coordinator must itself have seen five epochs in a row fail, and not for
want of nodes (seed 345: no copy of a load could be reached). The count in the log stays, with two
minutes and 15 generations, for a replay that kills the coordinator too. A node killed by a replay still looks like one killed
from outside, so this makes the mistake rare, and not impossible.

## Results
Three nodes of 2 GB on one machine that was busy with other work; single runs.

| | Before | After |
|---|---|---|
| 20,000 rows into a self-join | Nodes die in every replay | Set aside 1.5 s after the acknowledgement; no node dies; the view is back, with 400M rows, 76 s later |
| One row with 2M partners, twelve views | The same | Two failed epochs; other tables lag 3.6 s; no node dies |

The 3.6 s are the two failed epochs and their replays. To get under 2 s, a failed epoch would have to be undone in memory,
and not by a return to the checkpoint.

`RandomFaultsTest` also overwhelms views during a storm of faults and migrations, and checks every read of a frozen view against
its point. Its first 200 seeds found a group that outlived a rollback, and a request that took the number of a queued one.
With both mended, 1,000 seeds passed.
