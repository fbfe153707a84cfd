# Mending a function without building all views again

**Problem.** Casts of text to times, and some regular expressions, gave wrong results. A view retracts a row by computing it again, so its state cannot outlive such a fix.

**Options.**
1. *Raise `Semantics.VERSION`.* A coordinator of `b213ac10` then sets every view aside as soon as one new node leads a shard, until all are upgraded and built again.
2. *Mend only literals, parameters and `COPY`.* We did that first. It leaves wrong answers in views, and two readers.
3. *New functions beside the old.* Live views stay wrong, and the wrong code stays.
4. *A revision among the hashes of the zones* (chosen). Both releases compare and store that map already. A new coordinator sets aside just the stores with one of the `MendedCalls`.

**Cost.** Those views cannot be read from the first new node until the last, and their rebuild. Views that take a zone from a column go with them, as any difference in the map disputes those.

**What the first fix missed,** by an independent test of it (model-run). It refused some patterns and literals that had been taken, and one live view with such a text kept all from being built again (P2-1).
They now get their right meaning, but for a date with a zone after a hyphen. Constants that had been folded stayed wrong (P2-2), so the live text is also planned again.

**What is left.** An old coordinator sets aside only casts to `TIMESTAMPTZ`. Under it, old and new nodes can disagree on a row that the old release got wrong or failed on.
The first new coordinator builds those views again. After going back to `b213ac10`, run `shunt verify`.
