# A whole table was said to be in its first copy (N10)

**Who found it.** An independent test (model-run), of `2a98fe00`.

**How it showed.** A source was reset under 0.5 while its origin was down, and the node was upgraded. Reads then said that the first copy was unfinished, and subscribers waited.
The same was seen once of a source that stopped within a moment of its first copy.

**Cause.** 0.5 noted no copies, so its position was asked, which the reset had cleared. And a copy was noted only on the way to `streaming`.

**Fix.** The position from before the reset counts, and is turned into a note before the next commit drops it. A PostgreSQL source that halts notes the copies that its position has,
once they can be read, provided that all its tables stand at one place. A topic's position tells of its copy only by clocks, so a Kafka source still has to stream first.
A second copy to which 0.5 had already given a position passes for a first until it ends.

**Test.** `FirstCopiesTest`.

**Cost.** One more commit for such a source.
