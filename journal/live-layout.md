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
