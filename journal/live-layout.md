# The live layout is the default

**Problem.** The cost of an edit depended on things that have nothing to do with it: on what an earlier edit had left behind, and on hashes of tables' numbers.
Independent profiles (model-run) found each case. Rows below are `RowCountsTest`'s at 60,000 rows, and each gain is that of its change alone.

## Readers move to a store's successor
A ranking or an index that gains a column is built anew. Its unedited readers moved over only if that needed no new copy, and copies belong to their root, so they never did.
Both roots stayed, each with its copies. The next filter then found old edges with another root, and could not patch them.

| Option | Result |
|---|---|
| Move only where the new store is a widened one (the prototype) | Not taken. A wider index that is being built anyway, or a fork, leaves two stores in the same way |
| Always move | Not built: a rewording would build copies |
| **Move when the new edges read a store that the change makes anyway, and the old ones a store that no definition asks for** | Taken |

| `rivers` | Before | After |
|---|--:|--:|
| Derived rows after 01, at 4,000 rows (a fresh build has 24,754) | 37,740 | 24,754 |
| 01: read, written | 318,177; 194,817 | the same |
| 02: read, written | 423,305; 128,057 | 188,210; 13,823 |

We expected 01 to get dearer. It did not, as the edited view needed those copies anyway. No other example's reads or writes moved.

`StateAfterEditsTest` holds every example, after each change, within a tenth of a fresh build's rows. The most is 7%, after `parcels` 11.
Still left behind: a store that holds a column which nothing reads any more must be fed as before, and so keeps its old input. Two roots that an earlier release left stay until an edit rebuilds their readers.

## Roots: keys, then what is live, then sizes
Where a join is key to key, either side can be the root, and a hash chose. For a `FULL JOIN` that decided whether a long chain of lookups was made a second time from the other side.
For an inner join it decided whether adding the join was a patch or a second copy.

Nothing stored says which side a live join keeps, and `f18330ba`'s state must keep its side too. So `RootFinder` reads it from the live edges: a full join is an edge from one root, and a later one that looks that root up.
A new `FULL JOIN` keeps the side with more joins, then a table rather than groups, then the side that is written first.

- *The prototype, more joins alone,* would turn a live join round at the first edit after the upgrade, or when an edit adds joins to the other side. Nothing below could then be patched.
- *A stored field* would say nothing of old state, and would need a feature level.

| | Before | After |
|---|--:|--:|
| A join key to key added under a `MAX`, in four numberings of the tables: stores built from nothing | 0, 2, 2, 0 | 0 in all |
| `bramble`'s first build, 22 and 23: read | 458,781; 150,440; 24,669 | 450,976; 143,098; 25,102 |

`bramble`'s join now keeps the orders' totals, which its change 23 reads a little more of. `parcels` does not move in `RowCountsTest`, where the hash had fallen well.
Under `shunt bench`, which adds a table, the profile had it fall badly, at 81M rows against 57M for change 05. That was not measured again.

Still by hash: a *new* inner join of key to key between two tables, and a `FULL JOIN` whose sides both start from the same table or groups. Live edges do not tell those two roots apart.

## Partitions, tie-breakers and calls: as live, and else as written
These were sorted by identity, and a formula far above changes every identity below it. Two keys then changed places, and the ranking could not be a fork.
We planned 366 edits (the golden scenarios, the examples and eleven pairs of the profile) in four numberings of the tables, from fresh state and from state that `f18330ba` had planned.

| Option | Result |
|---|---|
| Sort by something other than a hash, such as a column's origin | Not built. It changes the identity of all stored rankings, and a new formula can still move a key |
| Keep the identity, and permute the columns when the store is placed | Not built, as it is unsafe. Two stores of one identity could break ties differently, and `f18330ba` would misread the store during an upgrade |
| **The sequence stays a part of the identity, and the normalizer chooses it** | Taken. Any sequence gives a right ranking, and nothing new is stored |

`RankingLayouts` takes the sequence of a live ranking with the same keys; or else an earlier view's, so that they share; or else it puts each key in the place of its like in the view's nearest live ranking, by identity, outline and then type. What is left goes as written.

That was not enough, and each of these had its own hash:

| Change | Stores built from nothing, in the four numberings | Before | After |
|---|---|--:|--:|
| The sequences | One more value in a `CASE` above two windows | 4, 0, 4, 0 | 0 in all |
| Operands that commute are compared in the live order | `mobile-usage` 06, with the sequences already kept | 12, 13, 2, 12 | 0 in all, but see below |
| A group's key is known by any column that it equals | One more equality in a join under `DISTINCT` | 5, 5, 2, 2 | 2 in all |

**What went wrong.** `mobile-usage` 06 was green only by luck. Once it could be patched it read 1,095,232 rows and not 353,135, and wrote 222,154 and not 165,825: three quarters of its records get a new spell number.
At a million rows admission kept the patch, which took 6.0 s against 3.9 (one run each, on a busy machine). So `PatchRows` now guesses that a window is not worth patching if it is partitioned by a running total with a new formula, and 06 costs what it did.
That guess was made from this one example, and loses where few totals change. A choice by sample should replace it.

`mobile-usage` 03 reads 185,294 rows and not 180,110, as a check that was built anew is now a fork.

**Still by hash:** the order of a union's branches, which moves one golden scenario between classes (`EXCEPT ALL` to `INTERSECT ALL`); the order of an index's keys of one type; the order of equally good binary joins, where none is live; which of two keys that determine each other is kept; and the second stage of a top-N.
A ranking of `f18330ba` whose keys are of one type and all lie below an edited formula may be built anew once, as it might before.
