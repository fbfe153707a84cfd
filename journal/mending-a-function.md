# Mending a function without building all views again

**Problem.** Casts of text to times, and some regular expressions, gave wrong results. A view retracts a row by computing it again, so its state cannot outlive such a fix.

**Options.**
1. *Raise `Semantics.VERSION`.* A coordinator of `b213ac10` then sets every view aside as soon as one new node leads a shard, until all are upgraded and built again.
2. *Mend only literals, parameters and `COPY`.* We did that first. It leaves wrong answers in views, and two readers.
3. *New functions beside the old.* There would be a dozen, and the wrong code would stay for good.
4. *A revision among the hashes of the zones,* by which a new coordinator sets aside just the stores with one of the `MendedCalls`. We did that second, and an independent test (model-run) broke it with no fault:
   an old coordinator sets none aside, so a new node retracted rows from other groups than an old one had put them in, and a count was -20 (P2-4).
5. *The same, but at level 5* (chosen). Until then a node computes as `b213ac10` does, so a rolling upgrade and the way back change no view. At level 5 the coordinator sets those stores aside,
   records the revision, and only then has each node put the `Mends` in force. No node leads a shard before it has.

**Cost.** After the level is raised, those views cannot be read until they are built again. Views that take a zone from a column go with them, as any difference in the map disputes those.
The switch is one for the whole process, as nothing else reaches every evaluation. It and three short branches [went with level 4](retiring-level-4.md).

**What else that test found.** The first fix refused some patterns and literals that had been taken, and one live view with such a text kept all from being built again (P2-1).
They now get their right meaning, but for a date with a zone after a hyphen. Constants that had been folded stayed wrong (P2-2), so the live text is also planned again, and once more after each migration that was then under way (D2-1).

**Tests.** `UpgradeIT.mendedCallsWaitForTheirLevelAndTheirViewsAreThenBuiltAgain`, `SemanticChangesTest` and two cases of `SemanticsTest`.
