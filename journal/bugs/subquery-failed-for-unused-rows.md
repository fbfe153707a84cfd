# K12, T4, W4: a subquery failed a view for a row that nothing uses

**Who found it.** The audit of `b213ac10`'s known bugs and loosened tests (model-run).

**How it showed.** `FROM orders o, customers c, LATERAL (SELECT ref::int ... WHERE id = c.id ORDER BY 1 LIMIT 1) s WHERE c.id = o.customer` failed for a customer without orders.
So did five more forms that PostgreSQL 15 answers with its default settings, and three others were refused. The commonest kin was not on the list: a subquery in a `WITH` query, whose row a later join drops.

**Cause.** A failure was noted where the subquery is computed. Guards keep unused rows from that, but follow only equalities within one `SELECT`.

**Fix.** Where a guard falls short, the subquery [carries its error as a value](../carried-failures.md), which fails where an outer row uses it.

**Cost.** See that file. It takes feature level 5, at which the views concerned are built again while they are read.

**Tests.** In `FailingRowsTest`, `thoseViewsAnswerAsPostgresDoesByDefault` has lost its marker. `aSubqueryOutOfTheGuardsReachFailsNothing`, `aSubqueryFailsAViewJustWhileARowUsesIt` and
`suchAViewKeepsItsGuardsUntilFeatureLevelFive` are new, and so is `JoinsOnKeysTest.norForTheErrorThatASubqueryCarries`.
Two tests had asserted the bug. `aViewMayFailWhereOneOfPostgresPlansDoes` now demands the answer, as `aViewAnswersAlthoughOneOfPostgresPlansFails`. That of the refusal runs below level 5.

**What is left,** each expected to fail:
- Three forms in which the subquery keeps its guard: `theOwnKeyOfASubqueryOfNoRowsFailsNothing` and the two after it.
- The other two of T4's eleven cases, in which a view answers although an `ORDER BY` that decides no row fails in PostgreSQL. To check those keys [took a view from 2.6 s to over 30 s](../which-rows-may-fail.md), and was not tried again.
