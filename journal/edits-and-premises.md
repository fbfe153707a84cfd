# A third graph's edits, and testing each premise

**Problem.** Larkspur and Bramble had both shaped the planner. And a rule's premises were argued in comments, but nothing
showed that a test would notice if one went.

## Edits
We wrote a hospital graph of 27 views and 117 edits before reading the planner, each with the class and views that we
expected, and planned them. 29 were dearer or refused. Those that were mended are now golden plans or `BaseTablesTest`.

| Edit | Was | Fix |
|---|---|---|
| Day to month, under a reader that has months | 4 views green | The month of a month is that month |
| A first `HAVING` under a reader that rolls up | 4 views green | `Summands` |
| Groups split by a range or pattern of a key | patched, and the reader green | `SharedGroups` |
| A reader's month to quarter | green | It is rolled up from its own groups |
| Day to `to_char(..., 'YYYY-MM')` | green | A date's text follows from its day |
| Day to `EXTRACT`ed year and month | the reader was green | Those fields have no decimals |
| The sides of `a.x < b.x` exchanged, or one filtered | green | Sides are numbered by operand order, filters last |
| `SUM(flag::INT)` for a count; `x::FLOAT / COUNT(*)` | backfill | One form; a bound on the double |
| Wider types | backfill or refused | [base-columns.md](base-columns.md) |

15 still miss what we wrote down. Six change a base column's values or facts, so we had expected too much. Of the rest, a
ranking is green when its order is redefined, or is a nullable sum that a first `HAVING` changes. A count is not derived from
the count of its opposite. `NOT IN` is not seen to be `NOT EXISTS`. A day as a `DATE` and as a timestamp are different keys.
Nor is a self-join that is alike from both sides always recognised, nor a reader that joins patched when months become quarters.

**Weighed by reasoning, and not built.**
- A filter and a coarser grouping at once could be a roll-up plus a patch. But their fills run side by side, and the patch could
  retract a row that has not yet arrived.
- A view could skip a check that a view above it makes. Then dropping a column above would cost it a scan.
- A check of fewer rows could start empty if the wider one is. The planner cannot know that it is.
- Always testing keys after grouping would give one normal form, but `WHERE customer = 5` would store every customer. So
  `SharedGroups` does it only for groups that are stored already. It is the one place where the normal form looks at live state.
- Indexes could be rebuilt in the background to shed unread columns. We first measured whether those pile up, by planning each
  workload's changes forth and back. After Larkspur's 98th change there were 730 columns of indexes, rankings and checks,
  against 727 from a fresh start, as after the 14th. After Bramble's 216th there were 73 against 71, as after the 54th.

## Premises
`mvn -Ppremises -pl engine -am test-compile pitest:mutationCoverage` has PIT force each condition in the rules, one at a time, and runs the
tests that need no database. It took ten minutes on a busy machine. We had guessed that the golden plans covered most premises.
They covered few that concern NULLs, scales and empty inputs. `premises.laws` now lists those by rule. A case must show that its
premise is needed: the two queries have to give different rows.

| Forced conditions that a test noticed | Golden plans | With the laws and more plans |
|---|--:|--:|
| `form` | 230 of 414 | 325 of 442 |
| `normalize` | 289 of 509 | 430 of 579 |
| `layout` | 151 of 304 | 200 of 303 |
| `reuse` | 219 of 344 | 374 of 580 |

The code grew between the runs, and nine cases were added after the second. No case found a wrong answer. Most conditions
that go unnoticed are shortcuts, tests of a type before a cast, or premises that another also guards. Not all are: some in `reuse`
change only answers and not plans, so only `ScenarioTest` and the fuzzer could notice, and neither is in this run.

## Deep chains
A chain of 1,000 self-joins spent its time ordering the same 16 instances over and over, and one of unions in comparing an
ever longer filter with each new branch. Keeping candidate joins between steps, and a limit on that filter, took them from 6.5 to 3.4
and from 3.4 to 1.7 CPU seconds. The limit was then doubled, to 200 nodes, and not timed again.
