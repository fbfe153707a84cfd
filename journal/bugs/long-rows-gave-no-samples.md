# No budget could be used on a table with rows of a few kB (R3-7)

**Who found it.** An independent test of limits (model-run).

**How it showed.** With 30,000 rows of 5 kB on a node of 1 GB, `plan` estimated 0 rows, and with any budget it said that the cluster was unavailable. With longer rows, `shunt.sizes` said 0 too.

**Cause.** A sample took a fixed number of whole rows. It passed the samples' memory or the size of a message, and the coordinator took that for a node that was away.

**Fix.** A sample may have 256 bytes of long values for each row that was asked for. Its stops are read in a random order until those are used up, and then stand for all. **Cost:** such a table's estimate rests on fewer rows.

**Test.** `SamplerTest.fewerLongRowsStandForAll`. `stopsAtItsAllowanceOfLongRows` shows the same rows failing without that limit.
