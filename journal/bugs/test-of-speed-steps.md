# A test of the live layout, the rehearsal's search, bookmarks and the write window

An independent test (model-run), on one node. It found no wrong answer and no lost write. It found a weaker safeguard, and a test that had become less strict. No time was judged.

## A view that the search reaches loses its check on real keys
We planted 9 mistakes behind each of 6 filters, by planning other SQL than the plan claims. Five of the 54 change no answer, and are left out.

| | Fail the rehearsal | Left to real keys | Count as rehearsed |
|---|--:|--:|--:|
| `f18330ba` | 11 | 34 | 4 |
| With [the search](../rehearsals-that-see.md) | 30 | 0 | 19 |
| And one more run with copies of its rows | 42 | 0 | 7 |

The search stops once the edit shows, which a single row can do, and it draws few NULLs. So `count(n)` passed for `count(*)`, and for `count(DISTINCT n)`.
Now the rows are also tried with copies that differ in one column that the edit reads. That is one more run for each round of the search, and its cost was not measured.

**Open.** A mistake that only rare values show still passes, where real keys catch it: see `SpotCheckTest.soIsOneThatOnlyRareValuesShow`. Copies do nothing for a new view, and no row refers to the copies of a looked-up row.
Only a check on real keys closes this. Keeping its bounded part for such views, without the scan, would cost little of the gain.

*Done since, in part:* such views get the bounded check when the rehearsal runs beside the build, and that test passes. It shows that the view is handed on, and no test follows it through a cluster. A view that needs a scan does not get one, and a hold or a
change with a budget gets no check of them, as the log has no place for their names. Both were weaker than at `f18330ba`, [until all such views were checked again](../checks-on-a-sample.md).

## The write window's tests, at `efa5d8d7`
| Test | Verdict |
|---|---|
| `PaceTest.rowsThatBecomeCostlyDoNotPassForBarriers` | **Less strict, in three ways.** The limit of 3.1 s counted all uncomputed writes, and now leaves out the running epoch's. By the old measure the window lets in 3.44, 4.00 and 4.00 s, so all three cases fail. An epoch's lower bound fell from 0.7 s to 0.6, and it holds for a mean of 20 and not for one epoch. Only the 0.6 is in that change's journal |
| `PaceTest`'s stall | "Computed in two epochs" is gone, rightly, as an epoch now takes all that waits. The rest is kept |
| `PaceTest`'s other four | As strict, or stricter. Their rig always reports times, so none covers feature level 5 |
| `LagWindowTest`, `WriteGapTest`, `PartSizeTest`, `WriteIntakeTest` | The same cases and limits |
| `BesideALoadTest`, `CostlyLoadTest`, `FailoverAtFullRateTest`, `LoadsSideBySideTest`, `SlowedWritersTest`, `FortyMachines` | The same costs and limits. The simulation now tells the window exactly which time is work. Of these, one case runs at level 5, where it is not told |
| `SlowBarriersTest`, `FortyMachinesTest` | Stricter |

To see the failure, delete `- rows` where `WindowUnderTrafficTest` takes `mostUncomputed`. `Pace` held writers from a lag of 3 s, and the window doubts its prices only from 4 s.

## What held
| | Tried, against PostgreSQL after each step, and with `verify` |
|---|---|
| The live layout | 14 series of edits to 16 views, 7 of them on state that `f18330ba` had built and edited: reordered partitions and calls, formulas above rankings, wider top-Ns, full joins turned round. With holds, reverts and racing writes. Views with ties agreed with their readers. `verify` calls the two with ties undecided, which our script at first took for a failure, so its verdict was kept for only four series |
| Two changes at once | 24 pairs that add or edit like rankings with their keys in different orders, side by side and queued |
| Bookmarks, at `094922d1` | Five series from 16,000 rows that `f18330ba` wrote: ties, NULLs, both directions, fractions from 0 to 1, mass deletes, edits and restarts. Also a held upgrade, writes under `f18330ba` again, and then its end |

## Drawn case 770012 of the probe of edits
It is a [needless failure that the manual allows](../../docs/sql.md#which-rows-can-fail). `v2` divides by `n - 4` in a subquery, a row has `n = 4`, and PostgreSQL never computes it, as `WHERE b.k IS NULL` leaves no row. With that excused, the whole case passes.

**Open:** the error says `in view "v0", which "v2" reads`, but `v2` only has the same subquery. `ShardRead.explain` takes the view with the fewest checks for the origin.
