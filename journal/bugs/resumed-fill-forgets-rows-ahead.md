# N-C5: a kill at the end of a column's fill left a large value NULL

**Found by** an independent test of clients and connectors (model-run), at `b213ac10`.

**How it showed.** A row was updated before the last range was read, and got another key after it. The node was killed between the two. The row's new, large column stayed NULL.

**Cause.** The first update was completed from the server's present row, which was gone. Only the run's memory knew that, and the next run took the value from the row here.

**Fix.** In `TableFill`, every row counts as being ahead of the stream until the run's first range has landed.

**Test.** `ResumedFillTest`.

**Cost.** A few more lookups at the origin.
