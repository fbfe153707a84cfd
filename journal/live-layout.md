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
