# What the planner assumes about values, and who enforces it

**Problem.** The planner decides which expressions can fail, and watches only those. To spare `100 * COUNT(*)` a scan it
took a count to be under 10^13 and a sum of INTs under 10^18. Nothing held them to that. A join of 25,000 rows to 25,000
made `total * 9` show NULL, and once the sum left a BIGINT's range every epoch threw. Our guess had been that it takes
465 million rows. It takes a few hundred: an index keeps equal rows once with a count, and a join multiplies the counts.

## Options
| | Cost |
|---|---|
| Drop the assumption | `SUM(a) - SUM(b)` or `100 * COUNT(*)` beside stored aggregates turns from metadata into a scan. The sum itself still needs a check |
| Throw in the engine at the limit | Free, but an accumulator does not know whether it sums INTs or BIGINTs, and the view would not recover when the rows are deleted |
| Read NULL beyond the limit, and check | Other rules take a count never to be NULL, so one broken assumption would break the next |
| **Read clamped to the limit, and check** | One `CLAMP` on each read, and an empty check store for each total that can get there |

With the clamp, the assumption is true of every value that an expression sees, also while the view fails. So the state
below stays consistent, and the view recovers when the total shrinks (`TotalLimitsTest`). Totals that feed other totals
are not clamped.

Two wrong turns. Clamping only where the limit is within reach made a count's expression depend on the joins above it,
so adding a join turned two patched readers green (`recompute.txt`). And a check first counted as a reader of its groups,
which made seven green plans compute into a fork for nobody's benefit.

The price: a new sum of INTs costs one more scan of its own groups (12,190 rows beside 14,024 in Larkspur's change 06 at 30,000 rows),
and a view fails from 10^18, where PostgreSQL answers up to 9.2 × 10^18, or further for a sum of sums.

## The list
From reading `Risks`, `Failures`, `Range`, `Facts`, `Instance` and every use of `equalMeansSame`.

| Assumption | Now |
|---|---|
| A sum of INTs is under 10^18 | Clamped and checked |
| A count is under 10^13 | Clamped. Checked wherever a join, a `FULL JOIN` or a union can give more rows than ten stores hold |
| A rank is under 10^13 | No longer assumed over such rows |
| A sum of doubles or intervals fits its type | Was assumed by oversight, and gave NULL. Checked |
| The mean of doubles does not underflow | Removed: it is 0, as in PostgreSQL |
| An interval's total of microseconds is exact in a double | Held only below 2^53. Removed: hours and the rest are converted apart |
| Equal values are the same value | Was wrong in three places: a subquery's outer values, a `DOUBLE` as a key (0 and -0), and a ranking's ties. Removed |
| A field of a date is under 6 × 10^7 | Follows from the range of dates, which input and arithmetic enforce. The Julian day is exempt |
| A column is within its type's range and scale, and NOT NULL holds | Enforced on each write; narrowing is refused |
| A group has a row; a rank is at least 1 | By construction |
| A constant pattern or field works for all rows or none | Tried once, when the view is bound |
| Equal identities mean equal contents | A 128-bit hash, not proof against an attacker who may already apply any SQL |

Three bounds are physical, and nothing tests them: no store holds 10^12 rows, no group is given 2^63 rows, and no
`NUMERIC` key has a thousand digits. The first takes over 30 TB for one store.

## Wrong answers of other kinds, mended with these
- `isFinerKey` compared a leaf's term with the finer groups' keys and did not ask whose leaf it was.
- A ranking without a key broke ties by its input's formulas, though it stores the values beneath them.
- `revert` left the earlier files' "renamed from" comments in. They speak of the change before.

Each is a file in `engine/src/test/resources/edits`.
