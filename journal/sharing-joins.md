# Sharing joins and their indexes among views

**Problem.** Each view's flattened join was ordered alone, and pruned of the lookups that it did not read. Printing the
dataflow of `parcels` showed the result: 31 indexes with a row for each parcel, in six chains over the same four tables,
and each edit added another chain. Build time, live work and disk all grow with that number.

**Choice.** Views are laid out from the top down, and each join takes the way that builds the fewest index rows.

1. Rows are read from any join or index that **covers** them: the same inner joins, no more conditions, and at least their
   lookups. An index offers every lookup of its input, and is recognised after an edit whatever lookups it has.
2. A new join starts from the largest joins that are laid out already. So the layout follows the user's views where that is
   cheaper, but only their normal forms are compared, and extracting or inlining a view still costs nothing.
3. A left join to the first `ROW_NUMBER` of each partition is known to be a lookup.
4. Of two joins that are otherwise alike, the one made of more tables comes last.
5. Lookups of wide rows by their key are **merged**: their right sides are full-joined first, into a narrow index.
6. If a later view needs an index of more rows than an earlier one built, the views are laid out again, up to three times.

**Measured** with `LayoutBenchmark` on `parcels` at 200,000 rows. These are counts, so the busy machine does not matter.
Each column adds to the one before. The changes' figures are the rows written to new stores and forks.

| | Before | 1, 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|
| Rows in all derived stores | 1,463,258 | 988,864 | 942,396 | 944,147 | 943,252 |
| Rows in indexes | 1,057,956 | 583,562 | 537,094 | 538,845 | 537,950 |
| Values in indexes, millions | 11.4 | 7.3 | 6.2 | 6.2 | 5.0 |
| Depth | 16 | 13 | 12 | 12 | 10 |
| Entries read, and written, for a live write | 48, 26 | 41, 22 | 38, 21 | 38, 21 | 37, 20 |
| 04, a column down the spine | 256,639 | 139,303 | 139,303 | 129,294 | 105,936 |
| 05, a filter | 23,926 | 13,828 | 12,412 | 12,180 | 10,841 |
| 06, a formula | 67,661 | 47,887 | 47,887 | 28,912 | 29,112 |
| 08, a lookup | 315,700 | 169,768 | 124,735 | 124,468 | 74,746 |
| 09, two new views | 75,243 | 17,771 | 1,434 | 1,434 | 1,434 |
| 10, another grouping | 40,816 | 7,379 | 7,379 | 7,379 | 7,379 |
| 11, another join key | 778,753 | 371,063 | 286,776 | 290,630 | 233,870 |

The last column merged the lookups of any join. We then kept merging for joins of four instances or more (see below), which
gave back one level, and 4,422 rows of change 08. The engine was rewritten meanwhile and counts entries differently, so rule 6 has
its own figures: change 05 went from 10 levels to 7, and change 11 from 278,194 entries to 244,518. It takes planning time, and is
a gain only where it spares a level or a wide index. Larkspur went from 1,435,045 rows to 1,326,222, and from 210 changed rows for a live
write to 148. Bramble's first layout holds as many rows as before, and after its 27 changes 7% fewer. Its live write changes 11.9 rows,
not 11.5: rule 4 guesses wrong there.

**We aimed at a third of the rows and of the live work, and missed both.** Over half of what is left has a row for each
tracking event: the ranking, the groups for two `COUNT(DISTINCT)`s, and two indexes. A live write meets about twenty stores, once
each, and most are groups that some view shows. No order of joins removes those. Copying small tables to every shard would
remove the index of events by depot and three of the eleven per-parcel indexes, but needs sizes, and another kind of join.

## Keeping a layout across edits
A layout now depends on the whole graph, so an edit could reorder the joins of views that it does not touch. The search therefore
prices each index as live, patchable or new, and tries every way to cut a join in two before it builds one.

The three workloads' own changes did not show the weak spots. So we drew edits: for every second, eighth or single view of the three
graphs, a filter, a lookup, an anti join and an inner join, each applied and undone, under the old planner and the new.

- **Cheapest is not enough.** A reader in Larkspur's change 11 found two live indexes that gave its rows for nothing, and so no
  longer read what its groups had read. They could not be patched. A changed view now pays for leaving its live joins.
- Hashes that ignore filters also make unlike groups look alike. Only the stores behind the same view are compared now.
- **Merged lookups lost patches**: on `parcels`, 66 drawn edits were worse than before in class or in views worked on, against 30
  without merging. Patches now see through a full join of two keys and through a ranking's first row, and narrow rows are not merged. Six
  are left there, 16 on Larkspur and 3 on Bramble. Nearly all add or remove a join in the middle of a graph. In total, every kind of
  edit that leaves views green on `parcels` leaves fewer.
- Renaming views changes the order in which they are laid out. 702 edits that renamed none, a fifth or all of them,
  after chains of up to 57 changes, built nothing.
- After 30 drawn edits, `parcels` had 119 and 122 stores where a fresh start has 105 and 101. A layout that can be patched is kept
  even when a better one exists.

**A wrong guess.** We took the identity of groups to rule out cycles. But groups can gain an aggregate that a join covers, while
that join looks the groups up. The blueprint now looks for a cycle, and then starts again with no spare lookups. Without that, the last
case of `shared-joins.txt` overflows the stack.

## Tried or weighed, and not kept
- **Build an index anew when it holds a redefined aggregate**, as a patch rewrites every row. Tried: it made Bramble's change 26
  green, which its bound forbids, and changed nothing on `parcels`. Rule 4 keeps the orders' totals out of the index instead. Changes
  06 and 08 still rewrite the indexes of shippers' months.
- **Computing groups into a fork** is now dropped where no reader is patched through it. Change 11 writes 676 entries to forks, not 10,211.
- **Fetching a new column late**, by joining the live spine to its table, was reasoned and not built. Change 04 would build two
  indexes and not four, but the four old ones could never be freed, and every write would pay for six.
- **Aggregating events before their joins** was reasoned and not built. Grouped by parcel and depot they are 96% as many as the events, and
  by parcel and courier over half.
