# S2, V8, V9: a cast to text hid a CHAR's padding

**How it showed.** After an edit from `::char(3)` to `::char(5)` in a key, deleted rows stayed in the view for good. A correlated subquery
gave `'a '` and `'a    '` one answer.

**Cause.** `Difference.differ` and `Correlation` told equal values apart by their cast to TEXT, which drops the padding. The rehearsal would have
seen the first, but no made-up row passed the view's regular expression.

**Fix.** `Expressions.appearance` says what tells equal values of a type apart: for a CHAR its length in bytes, and otherwise its text, which also
keeps the padding inside an array. It needs no new function, so it works at feature level 1.
`PassingValues` guesses values from a filter's constants (examples of patterns, lengths, parts of texts, sums), and keeps those that pass. A rehearsal
now draws again until every edited view has had rows, within its three draws.

Under a filter on `md5` it counts up to 250,000 for a value that passes. Views of the time are compared too: the ticks are drawn like any
table's rows, and both the view and its definition are read at the latest.

**Tests.** `wider-char-*.sql` and `subquery-over-equal-chars.sql` in `EditCasesTest`; `RehearsingPlannerTest.rowsAreFoundThatPassANarrowFilter`.

**Cost.** A rehearsal may use more of its time limit. Views with a subquery over a CHAR have a new normal form.

## Filters on a hash
A row for `md5(x) = '...'` is a preimage of that hash, so no search finds one. But the planner knows nothing of `md5`, and a right plan stays right with any other function
in its place. If views have stayed empty, the rehearsal is repeated with an `EasyHash`, which gives most texts one of the hashes that the graph looks for, or the text itself.
Constants keep their hashes, as the planner may have computed those. A difference that shows only so leads to a safer plan, and never to a refusal.

**Tests.** `RehearsingPlannerTest.rowsAreFoundThatHaveAGivenHash` and `aWrongPatchIsFoundBehindAHash`.

**Cost.** Up to six more draws within the same time limit, only where `md5` is used. None of the workloads uses it.

## Large groups
**How it showed.** It was a known issue since the fix above. A view under `HAVING count(*) > 1000` stays empty on 28 rows, and so passed with any plan.

**Fix.** For the views that are still empty, the rehearsal is repeated with a `Crowd`: for each number that either version compares a count, a sum or a rank with, one table gets a group of just more rows than that.
They agree in what is grouped or joined by, pass the filters, and differ in all else. These are real rows under the real plan, so a difference can also lead to a refusal.

**Tests.** `RehearsingPlannerTest.rowsAreFoundThatMakeALargeGroup`, `aWrongPatchIsFoundBehindALargeGroup` and `aWrongBoundForAGroupIsConfirmed`.

**Cost.** Up to eight more draws within the same time limit, only where a view has stayed empty below such a test. One with 1,000 rows takes about 0.2 s.
The rows times the columns of all stores and views are held to 500,000, for the heap. In the planner's tests, with TPC-DS, 409 such draws took 22 s and compared 59 more views.

**Still let by.** A view that stays empty for another reason: a group of over 16,000 rows (`rowsAreFoundThatMakeAHugeGroup`), one of an exact size, one beside a join that makes too much of so many rows, or a narrow test of several columns at once. Whether any rows reach a view cannot be decided in general.
- Comparisons can have no stand-in. The planner proves one filter from another, so a right plan would differ.
- We did not fall back to a plan without shortcuts where nothing was shown. That plan is as little rehearsed, and it is dearer. And as a rehearsal can be cut short, `plan` and `apply` could disagree.

## Right views were withheld
**How it showed.** It was a known issue since the first fix above. TPC-DS q41, as `40f579d` planned it, could not be read until it was built again, though all values of its `CHAR(50)` have one length.

**Cause.** An upgrade proves a view right by its having the unguarded normal form, and that now had the length where it had had the text.

**Fix.** Without guards, `Correlation` takes the text of a `CHAR(n)` again. A `CHAR` without a length, as of `COALESCE(short, long)`, still gets its length, so such a view is still built again.
Of the 93 queries of TPC-DS that are views as they stand, none of `40f579d`'s is withheld now.

**Tests.** `OutdatedViewsTest.norAreThoseWithASubqueryOverCharsOfOneLength` and `oneWithASubqueryOverCharsOfSeveralLengthsIsStopped`.

**Still open.** The proof goes by forms, so it misses other right views. `||` can now fail on a text that is too long, which gives `min(length(a || b))` in a subquery another form (`norIsOneThatJoinsTextsInASubquery`).
So it is with [some whose checks have changed](one-failure-hid-another.md#plans-of-earlier-builds-stay), such as q54 as `1c158207` planned it.
