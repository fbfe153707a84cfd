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
As with the last entry, a sector that turns to zeros passes for a tear if it is in the very last flush before a power cut.
Ratis gives no notice of the flush that closes a segment, so a tear of several entries in that one still counts as damage.
