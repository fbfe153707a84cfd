# A batch of long records was read before anything counted it (sibling of D10)

**How it showed.** A view had 1,800 groups, each with a `max` of 500 kB. One small write that touched them all killed a node of 1 GB twice, until the
[backstop](crash-loop-backstop.md) set the view aside. A join with such groups did the same if its first partners were short.

**Cause.** Records are fetched for many keys at once, and were weighed only afterwards.

**Fix.** `DiskVersion.getAll` reserves each long value as it reads it, so the [limit](one-limit.md) stops the batch. Groups and joins release that
before their next batch.

**Test.** `ResourcesTest.longValuesAreCountedWhileABatchIsRead`.

**Cost.** The version's read lock is taken for each key of a batch that is not swept, which was not measured. A batch's long groups count twice, as read
and as written, so such a view is set aside sooner.

## The estimate for the rebuild
Once the join was set aside, its rebuild killed the node at every start, outside any store's work, so the backstop blamed nothing. A sample was bounded
only by its number of entries. `SampleAllowance` now gives one request an eighth of the heap for entries of 64 kB and more
(`SamplerTest.stopsAtItsAllowanceOfLongEntries`). A node that passes it gives no samples. The cost: a change without a budget then goes ahead on a poor
estimate, and one with a budget is refused.

## The backfill of the join
That took the heap too. A merge join kept up to 32 batches of its inner side, and a batch of long rows had 4 MB, so each shard's scan could hold 128 MB,
and more with longer rows. `InnerWindow` now also weighs its batches, with the long values that were computed for them, and forgets them beyond 4 MB.
A batch ends at 1 MB of long values (`InnerWindowTest`). The join of 1,800 partners of 500 kB, which killed a node of 1 GB, was then built in 0.9 s.
The cost: long partners that two outer batches meet are read again, and count again as rows read.

## The partners of a change
An epoch had the same fault, twice. It kept the first 4,096 partners of a key, and fetched up to 32 from a segment for each of many keys, whatever their length.
A `Bucket` now keeps 16 MB of long values at most, and a fetch leaves the keys beyond 8 MB to be read in their turn (`LongPartnersTest`).
One `INSERT` that met 1,000 partners of 500 kB killed a node of 1 GB, and is now computed.
The cost: the partners of one key beyond 16 MB are read again for each of its changes, and partners are weighed, which was not measured.
