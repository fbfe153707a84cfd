# What a plan shows, and who works it out

**Problem.** A plan was a list of names, classes and reasons. It did not show the edit, why a view far below was in it, or what had
been saved. All that takes work, and `apply` must not wait for any of it. Timings here are from a machine with a load average of
70-110 on 32 cores, so they are too long, and only good for comparing.

## Where it is worked out
The cluster has the live SQL and the console needs the same data, so it is the coordinator's job. But it needs both versions bound and
normalised, and a second plan with `--full-refresh` to compare with. For Larkspur's first change, on empty tables, medians of 8:

| Request | Time |
|---|--:|
| `plan` | 325 ms |
| `explain`: the same, with diffs, lineage and the estimate of recomputing | 940 ms |

So they are two requests, and `apply --yes` makes neither. The commit that added all this (6ae7fd7) moved an `apply --yes` of that change
from 839 to 854 ms of the command's CPU time, and from 989 to 1,006 ms on the clock: medians of 30 runs each, interleaved.

## Which views an edit reaches
Lineage alone says which columns a column reads, but not whether an edit changed anything; after a rewording it would flag all that
lies below (reasoned, not built). So the planner decides whether a view differs, and lineage only names the columns by which.

1. **Compare normal forms.** Right for 13 of Larkspur's 14 changes, in that it named just the views that the plan lists. For change 09, a
   split, it named 15 against 6: the planner proves those the same later, from how they are read.
2. **Also call a view the same if the catalog reads it by equal flows.** Wrong, and a test caught it: aggregates are read by position,
   so after change 05 five views with new values had equal flows.
3. **Take the planner's own verdict**, and use normal forms only to say which columns differ. Chosen. There is one proof, not two.

## Saved plans
The version's number was all that an `apply` was checked against. That is not enough: another cluster can have the same number, and one
version gives another plan once the state that it retained is freed. Saving the planner's dataflow would tie the file to one build, and make the
cluster trust a client's plan. So the file holds the SQL and what was shown, and the cluster plans again and compares.

## dbt
dbt could not be installed here. The example's manifest is written to the schema, and the reader was also tried on one that dbt 1.11 wrote
for a public project (godatadriven/dbt-bouncer): nine of its seeds and models applied, after we took out its models in Python and in DuckDB's dialect
and an uncompiled package. A sum over them matched the CSV.

A seed is a view of constants and not a table that we load, so that it swaps and reverts with the models. The price is planning time:
applying 1,000 rows took 2.5 s, editing them to 5,000 took 5.8 s, and to 30,000 over a minute, in the planner's matching of old branches to
new. Hence the limit of 2,000 rows.

## The demo
It used to apply all 14 changes, and showed neither a crash nor a refusal. Its five scenes take 62 s on 18 cores and 95 s on 2, both under the load above.
