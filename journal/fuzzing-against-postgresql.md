# Fuzzing against PostgreSQL

The planner proves that state can be kept, and a wrong proof gives wrong rows without any error. Handwritten cases test
the proofs that their author thought about. So the tests in `dev.shunt.differential` draw graphs, writes and edits at
random, and require PostgreSQL 15's answer, as text.

## Decisions

**Draw only what SQL determines, and then compare exactly.** Rounding both answers would hide the scale of a numeric,
which is a promise. So each column has a domain, spelled in its name, that says whether equal values print alike. Only
where one of 1.5 and 1.50 is picked to stand for a group is the value compared and not the text. Doubles add up exactly in
any order, LIMIT and ROW_NUMBER sort by every column, and what can fail is put only where every plan meets the same rows.
The generator shares no code with the product. PostgreSQL says whether an edit is valid; Shunt must then accept it.

**Draw empty views again.** In the first version 52% of views were empty when compared. Asking PostgreSQL while drawing
brought that to 14%.

**Two tempers.** Wild SQL is mostly rebuilt, which leaves the rules untried. Every third seed draws plain sums over
groups of groups. We reasoned this, and did not measure its yield apart.

**In one process, mostly.** The planner and the engine run about 100 edits a second on six cores without a cluster, with
fills of 0 to 2 rows an epoch, cancels, and returns to a checkpoint. A graph on three real nodes takes 5 to 15 s, so
`RandomViewsIT` and `TpchIT` are there for what lies between the client and the engine.

## What it found

All were in the planner. The first 1,500 graphs without edits passed, which misled us: three of the five need no edit at
all. They are just rare, and the edit fuzzer meets far more views.

| Fault | Effect | Seeds |
|---|---|--:|
| `a - b` of two dates was taken to follow from `b`, by the rule that a day decides its month | Wrong rows in DISTINCT and COUNT(DISTINCT) | 2 of 1,500 |
| A failing column above a filtered union sank into the branches, and got no check | NULL in place of the error | 2 of 4,000 |
| Groups were given an accumulator that was fed from their own fork | No plan | 7 of 1,500 |
| Two stores of groups were each to feed the other | No plan | 1 of 1,500 |
| All columns of a union with no branches left had one identity | The epoch threw | 1 of 1,500 |

`FoundByFuzzingTest` holds all but the fourth, and each of its cases fails with the fix taken out.

Three alarms were the tests' own. Renames seemed to rebuild, but were the 3% of runs with `--full-refresh`. One edit
wrote an aggregate of an outer column, which is refused by design. And a DELETE by key counts the keys that it names
(`docs/clients.md`), so the test now requires exactly that count. TPC-H never differed, but queries 8 and 19 gave one
answer whatever was deleted, so the test now requires each view to change, and four parameters are loosened.

## Can it fail?

We put faults in, and ran 200 seeds of `RandomEditsTest`.

| Fault put in | Seeds that failed |
|---|--:|
| The scan's cursor is off by one | 106 |
| A patch forgets rows whose filter is NULL | 26 |
| A minimum is rolled up as if it were a sum | 9 |
| A swap does not wait for a checkpoint of its forks | 2 |
| The date fault above | 0 |

So the 20 seeds in `./check` catch gross faults only. Run a thousand after any change to the planner.

## The run of 10,000 edits

At commit 4935988, in 145 s on six cores:

    mvn -pl engine -am test -Dtest=RandomEditsTest -Dfuzz.first=100000 -Dfuzz.seeds=1000 -Dfuzz.threads=6

**No mismatch** in 10,688 edits of 57 kinds, swapped in by 7,732 migrations; 268 more were cancelled, and there were 1,700
failovers. With the same flags and 2,000 seeds, `RandomViewsTest` and `RandomQueriesTest` passed too. The chains left
18,788 stores where building anew gives 18,785. (Earlier, chains of 100 changes left 2,596 for 2,585.) 21 harmless changes
were not metadata. Those that we read in earlier runs mostly moved an expression that can fail, and so needed a new check.
The run prints each edit's classes. These are the planner's reasons, counted for each table of each plan:

| Class | Reason | Times |
|---|---|--:|
| backfill | a fork of its state takes the changes that the forks above it make | 343 |
| backfill | a fork of its state takes the rows that differ | 937 |
| backfill | a hidden index is added for its join | 371 |
| backfill | it is rolled up from finer groups of the same rows | 213 |
| backfill | its groups stay and gain hidden aggregates | 939 |
| backfill | its new state is hidden until it is filled | 594 |
| backfill | its rows are tested before the swap | 637 |
| backfill | its rows stay, and are indexed again with other columns | 249 |
| green | a second copy is built while the first stays fresh | 2,407 |
| metadata | it has the same rows, and its columns are computed on read from stored values | 1,263 |
| metadata | it is computed on read, from state that other tables keep | 1,170 |
| metadata | it means the same in other words | 2,904 |
| metadata | its rows are computed on read, from state that needs no work on its account | 2,292 |
| metadata | its stored rows are valid as they are, and read a new column as its default | 1,045 |
| metadata | only the names or types of its columns differ | 703 |
| metadata | state that no other view needs is freed after the swap | 648 |

Not drawn: the rebuild class, LATERAL and USING, values near a type's limits, and tables of more than a few dozen rows.
