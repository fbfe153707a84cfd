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
We did not: any disagreement of the plain evaluation would then roll back changes that pass today, and we could not try that on enough graphs.

## Steps in place of the clock
A run costs about a third of a millisecond for each column of its stores and views, and an evaluation of the search counts as one step. Somebody who waits
gets the first run, and further ones up to 5,000 steps, or 1,000 for a metadata change. The clock only ends a run that does not, at five or so times that.

**Wrong guess:** that the first sample was slow for its size. On the engine in memory, 6,000 rows took 30 ms.

**Left.** Each remaining view scans its own inputs, though four now do so at once. A scan that two views share was not built, as few changes leave even one.
