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

## Filters on a hash
A row for `md5(x) = '...'` is a preimage of that hash, so no search finds one. But the planner knows nothing of `md5`, and a right plan stays right with any other function
in its place. If views have stayed empty, the rehearsal is repeated with an `EasyHash`, which gives most texts one of the hashes that the graph looks for, or the text itself.
Constants keep their hashes, as the planner may have computed those. A difference that shows only so leads to a safer plan, and never to a refusal.

**Tests.** `RehearsingPlannerTest.rowsAreFoundThatHaveAGivenHash` and `aWrongPatchIsFoundBehindAHash`.

**Cost.** Up to six more draws within the same time limit, only where `md5` is used. None of the workloads uses it.

**Still let by.** A view that stays empty for another reason, such as `HAVING count(*) > 1000` or a narrow test of several columns at once. Whether any rows reach a view cannot be decided in general.
- Comparisons can have no stand-in. The planner proves one filter from another, so a right plan would differ.
- We did not fall back to a plan without shortcuts where nothing was shown. That plan is as little rehearsed, and it is dearer. And as a rehearsal can be cut short, `plan` and `apply` could disagree.

**Tests.** `wider-char-*.sql` and `subquery-over-equal-chars.sql` in `EditCasesTest`; `RehearsingPlannerTest.rowsAreFoundThatPassANarrowFilter`.

**Cost.** A rehearsal may use more of its time limit. Views with a subquery over a CHAR have a new normal form.
So an upgrade withholds them until they are built again. That includes those over a `CHAR(n)` column, such as TPC-DS q41, though all of its values have one length.
`OutdatedViewsTest.norAreThoseWithASubqueryOverCharsOfOneLength` is expected to fail.
