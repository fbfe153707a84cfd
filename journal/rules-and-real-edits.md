# Reuse as a list of rules, and the edits that real projects make

**Problem.** Of 301 edits in the histories of public dbt and SQL projects, 36% were planned green, and each with the same stock
phrase. The order in which reuse was tried was hidden in two placers.

## The rules
`ReuseRules` now lists them. Each is a class without state that gives a candidate or the premise that it lacks, and `plan`
prints that premise. The restructuring changed none of the 250 reviewed plans.

We meant to choose among all safe candidates by estimated cost, store by store. But the planner is a pure function and knows no sizes,
and one store's choice decides which rules its readers can use. So the list is ordered by kind of work, and cost decides between
whole plans: where forks take most of the work and change most of their rows, admission estimates a plan without patches too.
A looser test, on rows written against rows read, would also fire for `parcels` 05, whose patch is a small part of a second copy.

## Real edits
The twelve cases of edits that were right but dear, and some like them. `real-edits.txt` has each, with one in which it declines.

| Edit | Was | Is | By |
|---|---|---|---|
| A rank or window column that a reader ignores | Reader green | Reader untouched | `IdleRankings` |
| `SUM(x) OVER (...)` that a reader ignores | Reader green | Reader untouched | A left join; `SharedGroups.withoutIdleJoins` |
| A lookup beneath a ranking | Both green | An index of the ranking | `Rankings.beforeLookups` |
| `NULLS LAST` where nothing is NULL | Both green | Metadata | `Rankings.significant` |
| A carried constant, through a union, an outer join, `MAX` or a ranking | Green or backfill | Metadata | `Unions`, `CarriedConstant` |
| A `NUMERIC` measure times a constant | Scans the table | Metadata | `NormalGrouping.scaledSum` |
| Long to wide; days to weekdays | Scans the table | Rolled up | `RollUp`, `Conversions` |
| Customers to segments | Scans the table | Reads the live groups | `GroupsBeforeJoin` |
| A subquery reworded as a left join; customers without orders too | Green | Metadata | `GroupsBeforeJoin` |

Four of these rewrites are not better in themselves: grouping before a join keeps one more store, and a lookup above a ranking
takes an index that moves with every rank. They are chosen only where their state is stored already, so no first build changes.
At first `GroupsBeforeJoin` was taken whenever the written form was not stored. That turned a patched view into a second copy because
some other view happened to group the same table. It now also gives way to stored groups of the same outline.

**Still dear:** `NULLS LAST` with NULLs, another tie-breaker, and `DENSE_RANK` for `RANK`. A fork must start with the rows that its
original shows, and these show others at once. Also one more equality in a join, another bound on an outer join with several matches, and
a rate that is joined and multiplied in one edit.

## State through an upgrade
Any change to a rewrite changes identities, as several above do. Freezing the normal form would stop all such work. Relabelling
the live stores works only while the new form has the same stores. So `SettledViews` leaves the state alone instead: a view
whose form has drifted keeps its live flows for as long as today's planner finds its old and new text to be the same. That also keeps a view
that fell back after a [rehearsal](rehearsal.md) from being built again at each edit. It does not cover a release that lays
the same normal form out in other stores.

## Planning time: not solved
One edit among 5,040 views (21 copies of Larkspur) takes 1.9 to 2.6 s of CPU on a shared machine, and its plan encodes to 17 MB.
Parsing and normalizing follow the edit. Layout (35% of the samples), lowering (23%) and placing (7%) still go over the whole graph.
Planning only the edit's connected part would win this benchmark and nothing in a real graph, which is connected, so we did not.
