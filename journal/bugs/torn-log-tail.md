# D4: a torn append threw away acknowledged entries

**How it showed.** Between two flushes a disk may keep a later sector and lose an earlier one. After such a power cut a node moved its whole open
segment to `damaged`. If all nodes were torn so, or the only one, no node had a log, and even `vouch` was refused.

**Cause.** `LogSegment` assumed that a crash leaves only zeros behind the entry that it interrupted, and `LogDisk` dropped a damaged segment whole.
The reverse happened too: a flipped bit that made a length too long passed for a torn append, and the entries behind it went in silence.

**Fix.** An entry that cannot be read is a torn append if one of its sectors is all zeros and no whole entry follows. It is cut off, and the disk
stays intact. Anything else is damage, and the disk is marked as having lost entries. But the sound start of the segment now stays, open or closed,
and a copy of the whole file goes to `damaged`.

**Test.** `TornLogTest`.

**The last entry.** A flipped bit in it still passed for a torn append, since only zeros followed, and a sole voter dropped an acknowledged write in silence. Now the zeros must begin within the entry.
Nor is an entry torn if clearing one bit of its length makes it whole. Tests: `TornLogTest.aFlippedBitInTheLastEntry…` and `norIsOneInItsLength`.

**A flush of several entries.** A hole that whole entries follow looked the same whether one flush was torn, or a sector of acknowledged entries was lost later.
It counted as damage, so a power cut that tore most voters needed `vouch`. Now a voter first flushes a note of the indexes that it is about to flush together (`FlushIntent`).
A hole among those is a tear, unless a later entry follows. The note is taken back within a tenth of a second of the flush's end, and before any of its indexes is used again.
Ratis announces a truncation before it flushes the entries that it had queued, so the note is also taken back whenever a flush ends before the last did.
Tests: `TornLogTest.unlessTheyWereBeingFlushedTogether` and the five after it.

Flushing each entry alone would need no note, but a voter that is behind could then catch up no faster than a busy leader writes.

**Cost.** A flush of several entries takes two flushes of the disk; one of a single entry is as before. Earlier releases ignore the file.

**The flush that closes a segment** was thought to come without notice, and so to need `vouch` when torn. It does not. Ratis 3.3 flushes, with notice, whenever
its next task is not another entry, so a segment has nothing left to flush when it is closed. `FlushNoticeTest` holds Ratis to that.

## The end of the log was lost in silence
A sector of the last flush that later turns to zeros leaves the same bytes as a tear. So does a file that is cut short, and an open segment that is gone left no trace at all.
Among several voters that is an old disk, which the others make good. A sole voter started without those acknowledged writes, and called itself healthy.

**Fix.** The file `log/committed` holds an index up to which the log was flushed and committed (`CommitMark`). A log that ends before it has lost entries: the node
keeps a copy of its last segment in `damaged`, and is no witness. A sole voter serves nothing until a person vouches or restores. With one copy, no design could do more.
- A sole voter flushes the mark before it applies an entry, and so before any client hears of it. So does one that is being joined by a second, until that move is committed.
- Any other voter writes it in the background, ten times a second. That matters when it becomes the only copy, because the other disk with those entries is emptied.
  It leaves this: both copies of an entry fail, one of them with zeros, and that one's node stopped within a moment of the commit. That is two faults, of which one is an old disk.
- A mark that is damaged says nothing. It is removed when the log is known to give up its entries, as after a wrong `vouch`.

**Tests.** `TornLogTest.aSoleVoterKnowsWhen…` and the four after it.

**Cost.** A sole voter flushes once more for each batch that it commits. On a busy machine, in three alternating runs on one node, the median `INSERT` of one client went
from 2.5 to 3.2 ms, and eight clients from 1,600 to 1,380 a second. Other voters flush up to ten more times a second, and no write waits for that. Earlier releases ignore the file.

## Taking the note back could stop a node
Found by reading. If Ratis closed the log just as a flush ended, the task that takes the note back was rejected, and the exception stopped the node.
The note now stays, as it does after a crash. `MachineTest` shows it.
