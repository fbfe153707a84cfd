# Knowing state by what it holds

**Problem.** A change should keep all the state that it can. Flink, which knows state by its place in a physical plan,
lost that of 258 of 312 operators to a pure refactor of Larkspur.

**Options, weighed by reasoning alone.** Diffing each view against its namesake needs a rule for every edit, and fails
on renames, splits and edits in combination. Hashing the operator tree makes every reader change with any column above
it. We give rows and columns separate identities, by lineage: `Rows` list no columns, and a group lists no aggregates.
The planner then never looks at an edit. It designs the desired graph from nothing, and looks each store and accumulator
up among the live ones. Following columns downstream is not a rule; it is what is left when nothing else differs.

**What the form had to say.**
- Inner joins are flat and unordered. Left, semi and anti joins hang on them as attachments, so their order is gone too.
- A group of whole groups is a group of the rows beneath, and its first accumulator counts those rows. Larkspur's 06 and
  07 then leave their readers' state alone. A minimum is the exception: its value is the same by any route, but its state
  is every value that it was fed. So its value and its state have two identities.
- A filter that picks values of a text or boolean key is lifted above the groups, so views split that way share them. We
  do not lift others: `WHERE customer = 5 GROUP BY customer, day` would store every customer. That such keys have few
  values is a guess, and was not measured.

**Wrong guesses.**
- We first fed each accumulator through only the lookups that it used, to keep inputs narrow. A group's row count then
  did not depend on the left-joined side, so the group looked unchanged when that side was filtered. Change 11 came out
  green, with 28 filled inputs. With one join for all of a group's accumulators it is a backfill, with 7.
- We argued that groups could never come to feed each other. The edit fuzzer found that they could, through forks and
  roll-ups; the planner now asks. It also found a key wrongly derived from a date, the columns of an empty union sharing
  one identity, and a failing column that lost its check when a filter was moved into a union's branches.
- Writing views out in their readers seemed cheap. A chain of 300 filters on one column took 36 s, as each conjunct was
  proven against the rest, and a chain of self-joins did not end in 150 s, as its key doubled at each step. With limits on
  both, and with large views stored for their readers, they take 0.4 s and 5 s. Very deep chains are still slow: 1,000
  views in a row take 3-4 s if each adds a join or a union, and 21 s if each joins the last to itself
  ([since cut](edits-and-premises.md)).

**Measured** by `PlannerBenchmark`, warm, on a machine with a load average near 30: 81-138 ms for each of Larkspur's
changes, and 1.6-2.4 s with 21 copies of it, 5,043 views. A version encodes to 0.6 MB and 11.7 MB before compression.

| Change | 01-03 | 04 | 05 | 06 | 07 | 08, 09 | 10 | 11 | 12 | 13 | 14 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Views worked | 0 | 1 | 4 | 1 | 1 | 0 | 2 | 42 | 32 | 4 | 2 |
| Allowed | 0 | 1 | 6 | 2 | 3 | 2 | 3 | 57 | 40 | 4 | 4 |

**What it assumes.** Identities are 128-bit hashes, not meant to withstand an attacker. A count is under 10^13 and a sum
of INTs under 10^18, so that everyday formulas on them need no check, and are metadata.
