# Over large tables, views are checked on a sample beside the build

**Problem.** [Checks on real keys](spot-checks.md) took 326 of 965 s on forty machines, as a total's inputs were scanned after the build. [The search](rehearsals-that-see.md)
removed those scans by counting its views as rehearsed, which [let more planted mistakes pass](bugs/test-of-speed-steps.md). We needed the safety without the scan.

**The roofline.** To compare one real total exactly, something must find all its rows. Without an index by its key that is a scan, and a patch that follows
referrers has no scan to share. So an exact check costs about as much as a second copy, however it is scheduled. Only a check of fewer rows can reach 3%.

## Options
| Option | |
|---|---|
| Scan beside the build | Not built. The sides stand at different points, so each busy key differs. Inputs that the change alters cannot be read yet. And the scan would outlast a patch |
| A hidden store of the chosen keys' rows, filled by a plain filter | Not built. It shares a second copy's scan, but is a whole scan beside a patch |
| Follow referrers from the key | Not built. It serves only foreign keys, and is the patch's own short cut |
| Carry the plan out in memory on real rows, and fetch the rows that they name by key | Built, and lost. Both views of `parcels` 09 stayed empty: a parcel's events and invoice lines name it, and no key leads back to them. With its thousands of requests, the check added 1.2 to 3.5 s to a change on a busy machine |
| **The same, with each joined value folded onto a partner in the sample** | Chosen. Two short scans of each table, and no lookup. Warm, a change's sample takes 25 to 280 ms |

Views that stay empty are tried again with an eighth and a 64th of the partners, which makes larger groups. That gained `capital_priorities` in Larkspur.
Of the examples' views, `reviewing_customers` stays empty, and `problem_addresses` sometimes does. They are checked as before.

Up to 50,000 rows for each shard, a scan costs about as little as a sample and shows more. So there nothing is sampled, and the check is that of `f18330ba`.

The search now comes last, after the draws of `f18330ba`, and takes no view off the list. So no format has to carry its views, and holds and budgets have the same checks as any change.

## Safety
Nine mistakes behind each of six filters, in a total over 100,000 rows. `SampleCheckTest` has eight of the nine. The earlier test's 49 were not kept, so these are others.

| Of 54 | Fail the rehearsal | Left to a check | Count as rehearsed, or get no scan | Pass over large tables |
|---|--:|--:|--:|--:|
| `f18330ba` | 8 | 36 | 10 | 10, if its scans catch all |
| `c1ad8fcb` | 25 | 9 | 20 | 20, likewise |
| Now | 25 | 21 | 8 | 9 |

The sample alone shows 52. The two that it misses differ in under one row in a thousand, and `f18330ba`'s scan of eight whole groups could have shown them.
**That is what the speed costs.** Folding also breaks what ties two tables' rows beyond their keys, and only the ends of a key are seen.

Eight mistakes pass because drawn rows reached their view. The sample shows seven of them, so sampling every affected view would leave two.
We did not, as any disagreement of the plain evaluation would then roll back changes that pass today. A trial speaks for it, though: in 65 changes of the examples,
at 40,000 rows, the sample reached 902 of the 916 affected views, and raised no false alarm. It could then start with the build, and spare the rehearsal its further draws.

## Time
`shunt bench --workload examples/parcels --rows 10000000 --rate 30000 --nodes 5 --seed 5 --settle 11 --hold 1`, on 32 quiet cores, three runs each in turns.
"Before" is the same commit without this change and without [the longer warm-up](timelines.md#the-fixed-cost). It has the weaker check of `c1ad8fcb`, which scans for no view that the search reached.

| Seconds, over the 12 changes | Before | After |
|---|--:|--:|
| Waited for the check | 1.08, 0.68, 0.69 | 0.34, 0.30, 0.30 |
| Waited for the rehearsal | 1.24, 0.85, 0.94 | 0.52, 0.54, 0.47 |
| Time to live | 16.9, 14.4, 14.2 | 14.0, 13.5, 12.7 |
| The first build's check | 0.38, 0.37, 0.36 | 0.02, 0.01, 0.00 |

So the check is 2.2 to 2.4% of the time. What is left is in builds that end before their sample does. 

On forty machines, at `49354715`, the 12 changes waited 0.5 s for their checks, where `f18330ba` waited 326, on other machines. But the metadata change 07 used up its 0.5 s, and left
a view uncompared that `f18330ba` had compared in 0.37 s. Such views now go on to a sample, and the check's threads have the usual priority again. That has not been tried there.

## Steps in place of the clock
A run costs about a third of a millisecond for each column of its stores and views, and an evaluation of the search counts as one step. Somebody who waits
gets the first run, and further ones up to 5,000 steps, or 1,000 for a metadata change. The clock only ends a run that does not, at five or so times that.

**Wrong guess:** that the first sample was slow for its size. On the engine in memory, 6,000 rows took 30 ms.

**Left.** Each remaining view scans its own inputs, though four now do so at once. A scan that two views share was not built, as few changes leave even one.
