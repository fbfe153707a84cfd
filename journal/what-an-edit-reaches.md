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
