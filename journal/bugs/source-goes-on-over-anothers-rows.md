# I10: a source that was declared again went on over another source's rows

**Found by** an independent test of sources (model-run), at `b213ac10`.

**How it showed.** A table followed source A, then B, which was reset and replaced the rows, and then A again. A resumed from its position, on top of B's rows.

**Cause.** A removed source keeps its position, and only declared sources were compared.

**Fix.** Before a run's first commit that writes to a table, `Sink` takes that table out of every other source's position. A then finds a table that holds rows
and has no position, and stops until it is reset. If B never wrote, A resumes as before. It is the same for PostgreSQL and Kafka, and needs no new format.

**Test.** `ChangeOfSourceTest`.

**Cost.** One more log entry when a table changes hands.
