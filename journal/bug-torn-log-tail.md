# D4: a torn append threw away acknowledged entries

**How it showed.** Between two flushes a disk may keep a later sector and lose an earlier one. After such a power cut a node moved its whole open
segment to `damaged`. If all nodes were torn so, or the only one, no node had a log, and even `vouch` was refused.

**Cause.** `LogSegment` assumed that a crash leaves only zeros behind the entry that it interrupted, and `LogDisk` dropped a damaged segment whole.
The reverse happened too: a flipped bit that made a length too long passed for a torn append, and the entries behind it went in silence.

**Fix.** An entry that cannot be read is a torn append if one of its sectors is all zeros and no whole entry follows. It is cut off, and the disk
stays intact. Anything else is damage, and the disk is marked as having lost entries. But the sound start of the segment now stays, open or closed,
and a copy of the whole file goes to `damaged`.

A hole that whole entries follow looks the same whether one flush of several entries was torn, or a sector of acknowledged ones was lost later. It counts
as damage, since otherwise a sole voter would drop acknowledged writes in silence. If too many voters have one, `shunt vouch` is needed, and
after a mere power cut it loses nothing. Telling the two apart would take a second write with every flush.

**Test.** `TornLogTest`.

**Cost.** None.

**The last entry.** A flipped bit in it still passed for a torn append, since only zeros followed, and a sole voter dropped an acknowledged write in silence. Now the zeros must begin within the entry.
Nor is an entry torn if clearing one bit of its length makes it whole. Tests: `TornLogTest.aFlippedBitInTheLastEntry…` and `norIsOneInItsLength`.
