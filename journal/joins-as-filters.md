# A join that only drops rows is a filter

**Problem.** A changed `WHERE` was patched through forks, but "exclude customers on a block list" was green for 40 of
Larkspur's views. A patch compares an old edge with a new one row by row, so both must read the same stores.

**Options, weighed by reasoning.** In the normal form, the rows that differ are the same rows with the opposite join.
But a live store's label is only a hash, so a removed join is nowhere to be found, and two edits at once match nothing.
We restate edges instead, in steps that each keep the rows, until old and new read the same stores:

- A semi or anti join, or any join to a key, is its left side less the rows that it drops.
- A scan of an index is the edges that feed it.
- A join with an index is a join with a store of a few more rows, less a join with just those few.
- A left join is the inner join and the unmatched rows. A full join is a left join and an anti join.

The last is also how a full join with a filtered side is laid out, so that side needs no index.

**Where that fails,** as for a join that repeats rows, groups are computed again into a fork, which also retracts what
the old groups hold. The two cancel in one spool, and readers get only the groups that differ. We first meant to build a
second copy and join it to the old one. But the readers' own joins would then have needed three sides.

**Measured** in one process, on Larkspur at 200,000 rows, with each edit made to `stg_shipments`. These are counters. The
machine's load was near 100, so we give no times.

| Edit | Green views | Rows scanned | Rows written |
|---|--:|--:|--:|
| `NOT EXISTS`, 0.5% of customers | 40 → 0 | 464,716 → 113,359 | 196,747 → 57,956 |
| Inner join, the same | 39 → 4 | 427,701 → 217,006 | 197,371 → 81,576 |
| `NOT IN`, a tenth of the claims | 41 → 4 | 483,789 → 207,239 | 222,885 → 79,531 |
| A left join that can repeat rows | 40 → 8 | 443,153 → 128,877 | 157,353 → 13,569 |

The new join needs its input indexed by its key, and that index is written whole.

**Wrong guesses.**
- We thought that patching the first stores was enough (982942a). The block list still left 12 views green: ties in join
  order went by a hash that the new join changed, so readers were laid out anew. Identities now have an *outline* that
  ignores such joins, and a foreign key stands for the primary key that it equals.
- The same commit patched wherever it could. Change 12 adds a join and redefines a cost, and at 1M rows it then scanned
  390,718 rows for 283,793, and wrote 152,343 for 126,210. Groups with a redefined aggregate now get a second copy.
- Searching all of a view's stores for one to patch made change 12 take 119 ms to plan, not 78. With outlines compared
  first it takes 81.
- A fork's fills had a spool each, drained in parts, when the shard's own scan ended. Where about 200 of 8,600 groups
  differ, own spools wrote 17,310 to 25,877 entries, and draining part of a bucket 28,494 to 29,851. With one hot key, not
  waiting for the other shards wrote up to 1,078. `ChangedJoinsTest` allows 500.

**Roll-ups through a join.** A reader that joins groups and adds them up now rolls them up first, to the keys that it
uses, and so is the same at any finer grain. Bramble's change 24 works on one view, not two.

**A bound that was wrong.** Bramble's change 14 allowed one view, as the reader's `MAX` of a `MAX` keeps its value. But
to survive deletes it holds the finer groups' maxima, and those change. It could be left alone only by keeping the old
groups for good, or by holding every base value itself. Both cost each later write, to save one pass over the new groups,
so we raised the bound to two. That was reasoned, not measured.

**What we cannot know.** Without statistics, a join that drops most rows is patched too, and a patch then writes more than
a copy would. The estimate takes all recomputed groups to differ. For a removed join it was up to 31 times too high on
rows written, as a sample of a live index says little of how many rows find no match.

**Can the tests fail?** We planted ten bugs in these rules, and ran only the scenarios' comparisons with PostgreSQL. Seven
were caught at once, and two once a scenario was added: a key taken to survive a left join that repeats rows, and a removed
join's edge not following a fork above it. One is not caught: a column that is not NULL for a missing row, moved above a
left join. We know of no way to reach that but through a view so large that it is stored for its readers.
[That case, and the views left green above, were seen to later](edits-together.md).
