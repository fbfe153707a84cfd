# K15: a load's copies counted unread if their disks were slow

**Found by** reading [an earlier fix](load-without-copies.md).

**How it showed.** With all copies damaged and read slowly, the load was acknowledged.

**Cause.** A timer ended the wait for each holder, at 20 MB/s, and its copies then counted.

**Fix.** The timer ends a wait only once every file has been read on enough other nodes. An unread copy is kept, but does not make a file's copies enough.

**What is left.** Damage after the last reading, as for any file.

**Test.** `LoadCopiesTest.soItDoesIfTheyAreReadSlowly`.

**Cost.** A load waits for slow disks where it needs their copies.
