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
  The layout is then made again with those views, and keeps its caches. After three such rounds all views are laid out.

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
