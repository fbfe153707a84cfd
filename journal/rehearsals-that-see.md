# A rehearsal searches for rows that reach each view

**Problem.** [Checks on real keys](spot-checks.md) took 326 of the 965 s of `parcels`' changes on forty machines. Only five views were compared so, but two of them
are totals, and each needs two scans of all parcels through their lookups. Such a check grows with the tables. A [rehearsal](rehearsal.md) does not.

## Why views went unrehearsed
We logged the reason for each, in all changes of the examples, with no limit on time.

| Reason | Example |
|---|---|
| A test of several columns, or of a total, passes no row. Values were chosen for one column's tests at a time | `delivery_minutes > promised_hours * 60`, where all numbers were 1 to 7 |
| Too few rows get through a chain of joins | The first build of `parcels` reached 27 of 62 views, and Larkspur's 73 of 240 |
| One row makes a view fail, and hides all below it | 7 of `mobile-usage`'s 8 changes had such rows |
| A date has no neighbours | `signed_up_on < DATE '2022-02-01'` |
| The 2 s are over | A cold coordinator, or busy cores |

The failing rows were no accident. A check's filter, which passes just the rows that fail, counted as one more filter to pass. So the draws sought them out.

## Options
| Option | |
|---|---|
| More draws | Eleven runs for change 09 of `parcels` had rows in neither of its views |
| Keep numbers under a million | Mends one overflow, and no division by zero |
| Delete the rows that a check names | A check has some values of the row at that view, and not its base rows' keys. The search halves a table's rows instead |
| **Search, by the plain evaluation** | Chosen. It finds the first conjunct that no row passes, and draws one of the columns behind it anew: few values, many, large ones, or those near a constant. A step needs no engine |
| Count the engine's steps in place of the 2 s | Not built. Steps that take 2 s when warm take several times that when cold, and small changes would wait for them |
| **No clock while the state is being built** | Chosen. The number of runs and steps is then the limit, and nobody waits |

**A wrong guess:** that any rows in a view would do. The first search reached all of `parcels`, but our own test then passed a patch that retracts nothing: no row that it had found
was touched by the edit. And the view, now counted as rehearsed, lost its check on real keys. So the search also evaluates the live SQL, and found rows count for a redefined view only if the two differ.

## Gains
| Each added to those above | Changes and first builds that leave a view, of `parcels`' 13 | Larkspur's 15 | `mobile-usage`'s 9 | `bramble`'s 28 |
|---|--:|--:|--:|--:|
| Before | 6 | 6 | 7 | 5 |
| The search | 0 | 2 | 3 | 3 |
| Draws ignore checks; dates have neighbours | 0 | 2 | 0 | 0 |
| The edit must show | 0 | 2 | 0 | 0 |

| Rows that the checks scan, at 60,000 rows (`RowCountsTest`) | `parcels` | Larkspur | `mobile-usage` | `bramble` |
|---|--:|--:|--:|--:|
| Before | 34,809 | 114,558 | 527,972 | 130,309 |
| After | 0 | 2,624 | 0 | 0 |

On one node, with 6 million rows of `parcels`, `f18330ba` made a check in six migrations, of 2.8 s in all. Now none that builds state made one, though the cores were overloaded,
and the first build's rehearsal was not cut short. That load makes the times to live incomparable. It also left a metadata change, which has 0.5 s, with nothing compared.
Forty machines have not been tried.

**Cost.** Rehearsals that leave nothing after their first run are as before. The others take about as long as their blind draws did, and at worst 0.7 s more, on a busy machine.

**Found later.** Many planted mistakes did not show on so few rows, so [copies of them are tried too](bugs/test-of-speed-steps.md).

**Left.** `carrier_review_list`, whose three tests of totals pull against each other, and `nexmark`'s `auction_id % 123 = 0` over a formula. A change that is rehearsed before it starts, as one with a budget is, still has only 2 s.
