# Getting new state from old

**Problem.** Where a store's identity changes, it is often nearly right. Change 11 removes 0.5% of shipments under 57 views.

**Patches.** We could have proven, in the normal form, how new rows relate to old. We compare the stores' inputs instead, because then
nothing has to be proven: a fork of any store of the right shape, plus new inputs minus old, is right whatever the two
mean. Matching only decides the cost. An empty difference means that the store is kept as it is, which catches equivalent
predicates that the normal form spells differently. At 30,000 rows, change 11 wrote 291 rows, and 29,368 with
`--full-refresh`. It still scans shipments to find them.

Without statistics we cannot know that few rows differ. We patch a changed filter unless it shares no row with the old,
and a changed value only if it looks local, such as the bounds of a CASE. Change 13 moves nearly every row, and stays
green. This line was reasoned, not measured.

**Roll-ups.** Totals are filled from finer live groups, and fed from the rows after the swap, so no layer is left. For
MIN and MAX our first version scanned the base table again, as they need every value. Keeping the old groups as a hidden
layer would have avoided that, but never folded away. The engine already holds those values, so it now lists them as a
source, `FedValues`, and no base row is read.

**Wrong guess.** A store below one that starts empty needs no fill, since all rows reach it as changes, so we gave it
none. That was right and slow: nothing paced a join's fan-out, and each piece rewrote all below. With fills, Larkspur's
first build at 5M rows went from 74 to 43 CPU seconds, and its longest epoch from 3.75 to 0.98 s.

**Can the tests fail?** Each of the 86 scenarios is carried out under writes against PostgreSQL. We planted seven bugs,
and ran only those comparisons:

| Planted bug | Caught |
|---|---|
| A row for which the new filter is NULL is not retracted | yes |
| Overlapping UNION branches are merged | yes |
| Any finer period will do, weeks for months too | yes |
| A left join that repeats rows is taken for a lookup | yes |
| An extreme is rolled up from the finer extremes alone | yes |
| An extreme keeps its state when its route changes | only once a scenario was added for it |
| NULL join keys match | only once a scenario was added, and the views were also compared before the edit |
