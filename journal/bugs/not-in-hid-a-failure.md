# `NOT IN` took a failing cast for NULL

**Who found it.** The views that were drawn to test [carried failures](../carried-failures.md), which ran without that change too.

**How it showed.** `WHERE id NOT IN (SELECT coalesce(ref::int, 0) FROM events)` answered with a bad `ref`, where PostgreSQL fails and the rows depend on the value. So did such an `IN` as a value. The same text as a query failed rightly.

**Cause.** An uncorrelated `IN` searches a copy that cannot fail, and has its failures through its count of NULLs. The planner knew that a `coalesce(..., 0)` is never NULL, so that count evaluated nothing, and the view had no check.

**Fix.** Where the answer of an `IS NULL` in an aggregate or a key is known beforehand, `ViewNormalizer` still watches its operand.

**Cost.** Such a view gains a check, when the text is planned again at feature level 5 or at its next edit.

**Test.** Three queries of `FailingRowsTest.FAILING`.
