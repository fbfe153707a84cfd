# A change that began again passed its window (K44)

**Found by** the developers, as what [catching up](../catching-up-after-a-heavy-write.md) had left.

**How it showed.** A paced change with a window of 50 s was made to begin again six times, and ended after the window.

**Cause.** Its pauses doubled, to 31 s in all, and each try kept a pace that had been judged for one build.

**Fix.** A pause grows to at most a fiftieth of the window that is left. It keeps its share until the time left only just holds its bound at full pace, and then goes at that. Making up for a heavy write is upkeep, as in a catch-up.

**What is left.** A write that makes it begin again in its last moments still makes it late. Only keeping that write out could prevent it. `evenIfThatGoesOnToItsLastMoment` is marked for that.

**Cost.** More replays while such writes go on, and more than its share of the processors at the end.

**Test.** `SetAsideRebuildsTest.oneThatBeginsAgainEndsWithinItsWindow`.
