# I12: after a topic had got more partitions, a new column was filled with old values

**Found by** an independent test of sources (model-run), at `b213ac10`.

**How it showed.** A topic went from one partition to four, rows were updated, and a column was added here. Most updated rows got the value from before the update.

**Cause.** In `NewValues`, the record that was fetched last won, whatever its partition.

**Fix.** `LatestRecords` keeps each key's place: in the origin's log, or else the time at which it was sent. A value that an update leaves out is never taken from another partition; the table is then read again.

**Test.** `DebeziumOrderIT.aNewColumnGetsTheLatestValuesOfKeysThatHaveMovedToOtherPartitions`.

**Cost.** A second scratch file during a fill.
