# An edit should cost what it touches

**Problem.** A metadata edit took 1 s among 240 views and 3.4-4.4 s among 2,160. With only 30,000 rows, the 12 changes of `parcels` took
26 s, of which about 18 s were outside the backfills. Time stamps gave the parts:

| Summed over the 12 | Seconds |
|---|--:|
| The [command](command-start-up.md), until its request arrives | 3.9 |
| Planning | 4.6 |
| Rehearsing, with the estimate beside it | 4.6 |
| Logging the plan | 0.9 |
| Spot checks | 1.3 |
| From the swap to the command's last question | 1.6 |

All figures here are single runs of three cold nodes and the command on three cores, with no traffic. The machine's load varied from 14
to 160, and the same run varied by a third. They show proportions, and not what a quiet cluster takes.

## Result
| Larkspur's three metadata edits, s | Before | After | Aim |
|---|---|---|--:|
| 240 views | 1.28, 0.94, 1.03 | 0.84, 0.59, 0.76 | 0.5 |
| 2,160 views | 4.36, 3.81, 3.42 | 1.35, 1.15, 1.36 | 0.8 |

Both aims were missed on that machine. So was that of 5 s for `plan --from` among 10,000 views: it takes 63 s, as it first plans the old graph from nothing.

## Designing only what is reached
Parsing, binding and normal forms were remembered already. Designing was not, and was half of planning.

- **Remembering each view's design** was not built. A design depends on all that were made before it.
- **Planning a slice of the graph and splicing it back** was not built. Stores on the slice's border have accumulators, rank limits and shared joins
  that outside readers need, and the splice would have to know each of those.
- **Chosen:** a view that is as it was built keeps its live flows, as a settled view did already. `Reach` is a function of the live version and
  the text, so a cold planner gives the same plan. The edit fuzzer checks that. Among 2,160 views, planning fell from 1.5-2.4 s to 0.5-0.7 s.

The first rule let the edited views be planned alone unless they built an index. In 8 of 2,249 random plans the listed changes then differed,
in the seven that we read because a new view forked a neighbour's groups. So any new store but a check now reaches all views over the same tables.
On the 53 changes of Larkspur, `parcels` and `bramble`, classes and transitions equal those of designing everything.

What is left is linear: `LiveState`, `Transition` and `StepsByView` lift and lower the whole graph. Only the slice would remove that.
The large changes of `parcels` reach nearly all its views, and gain nothing.

## Reaching by stores, and not by tables
That rule made any edit that builds something lay out nearly every view, as all share a table. And a view's normal form holds all that is above it, so
even one view alone was laid out back to the tables. One line at the bottom of a deep graph cost as much as planning the graph from nothing.

Three things replace it:

- **Groups and rankings that are live, and kept for a view that is not reached, stand.** They are read, and their inputs are not laid out.
- **Such stores are claimed for their views.** That is what the first rule lacked, when a new view forked a neighbour's groups.
- **`Neighbours` reaches a view only if it has a stake:** it keeps or reads a store that a new design may replace, or that a changed view gives up, or its groups lack an accumulator.
  The layout is then made again with those views, and keeps its caches. After three such rounds all views were laid out.

Milliseconds of one thread for planning, in one cold process each, side by side on a busy machine:

| | Before | After |
|---|--:|--:|
| `larkspur`, 14 changes | 3,036 | 2,215 |
| `parcels`, 12 | 2,778 | 2,366 |
| `mobile-usage`, 8 | 1,077 | 481 |
| `HardGraph` of 180 views, an edit in the last layer | 2,467 | 895 |

For every change of seven examples, the classes and the numbers of stores, forks and fills were the same, and no golden plan changed. In `HardGraph` 5 of 1,259 stores
stayed that laying out everything had freed. The one that we read belonged to views that the edit had nothing to do with.

**Wrong guess:** that each round could finish its own attempts. Edits near the root, which change most views, then took a fifth longer than before. A round now counts as the next attempt.

### Four rounds were too few for a large graph
Among `HardGraph`'s 1,000 views, an edit of one leaf reached 1, 9, 28 and 68 views, and then all. One round more would have ended at 87. So planning was as slow as from nothing, though
the edit was small: the one case that we found of a cost that jumps with the graph's size. The rounds now go on until together they have laid out as many views as the graph has, which at most doubles the work.

| Processor seconds, on a busy machine | Before | After | New stores, before and after |
|---|--:|--:|--:|
| A leaf | 10.2 | 4.2 | 3, 2 |
| Another edit of it | 8.2 | 3.1 | 4, 3 |
| A view with two below it | 9.1 | 4.7 | 13, 12 |

Four other edits ended within four rounds, and kept their plans. Planning from nothing is linear: 8, 12 and 23 s for 250, 500 and 1,000 views, compiling included.

**What stands in the way:** a neighbour that is laid out without *its* neighbours asks for indexes that are not live, which makes more neighbours. So a leaf still reaches a tenth of the graph.
Each round lays all of them out again, at 0.7 to 1.4 s. An edit that changes 159 of 500 views takes 10 s. Over eight edits there, half is the layout and two fifths placing, and no method of ours has over 3%.

## Lowering only what changes
Any edit that built something lowered every store twice, for the transition and for the next version, and then compared the results with the live stores, in the validator, the footprint and the log's entry.
`Lowering` now takes an earlier one, which is made of the live version between changes. A store is taken from that if it has the very same edges, shares its sources with the same others, and reads
stores whose columns lie as they did. It is then the live object itself, so the comparisons end at once. This remembers a pure function, and assumes nothing of how the live store was made.

`--allow-rebuild` makes three plans, of which two laid out all views, as any precaution did. They now reach what the edit does, and share one live state, as does the second plan of an admission.
Circuits keep what each part reads when they are copied.

| `larkspur`, seconds of planning | Before | After |
|---|--:|--:|
| Five nodes on 32 quiet cores, 3M rows, 60,000 changes a second, alternating: all 14 changes | 2.58, 2.64, 2.71 | 1.84, 1.86, 1.44 |
| Of that, the rebuild | 0.76, 0.87, 0.78 | 0.16, 0.23, 0.17 |
| Four copies of the graph, 1,012 views, in one process on a busy machine: the other 13 | 4.9 | 3.3 |
| The rebuild there | 2.8 | 0.7 |

The time to live was 13.0, 12.7 and 12.7 s before, and 12.6, 13.3 and 10.4 after, with a [quicker command](command-start-up.md) too. The host kept the processors waiting for 20, 24 and 95 s before, and 30, 111 and 5 after,
and the second run before did not hold its rate. So the sums show little.

For all changes of five examples the plans were the same, but for one label in the rebuild's. The live lowering stays in memory between changes: among 1,012 views the planner kept 27.1 MB against 26.8.
What is left is still linear, at about 0.2 s for 1,000 views: walking the circuit, routing and lowering the views' own flows, and the validator. No step is over a tenth.

## Logging differences
A plan's entry had the whole graph twice, and each node decoded it on the thread that applies writes. It now leaves out what the live version has.
Among 2,160 views that took logging from 530-830 ms to 45-70 ms. Workers are still sent the whole dataflow.

## Rehearsing beside the build
A change without a budget is promised nothing that beginning again would break, so its rehearsal gates the swap. With a budget, a second plan might not
fit, so that is still rehearsed first. The finding is logged with the return to the queue. Otherwise a second rehearsal could run out of time, and pass the same plan.

From the plan to its logging, the 12 changes then took 1.8 s, against 4.7. **But on three cores the whole did not get shorter:** 27 s for 26,
as the rehearsal took its processor time from the build. It needs spare cores, and was not timed with them.

Beside small builds the rehearsal ended last in half of the changes, and half of its time was crowds. Those and the plain draws now run on up to four threads.
That was not timed either: three cores give one lane.

## What failed
The optimising compiler took more of the nodes' time than all else together. Making it give up on the planner's packages, by `MaxNodeLimit`, made planning nearly twice as slow.
