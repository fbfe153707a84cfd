# A rare key of a very large table passed `--max-disk` (K46)

**Found by** the developers, as what an earlier fix had left.

**How it showed.** A self-join whose one rare key made 90 billion pairs was admitted under 30 GB.

**Cause.** Keys were not counted past 25M rows of a shard, and a count that took over 20 s was dropped. Either way the samples alone were trusted.

**Fix.** Under a limit on a size any number of rows is counted, and a count that is too costly refuses the change. An estimate that is too costly now exits with 3 too, and not as bad input.

**What is left.** A held version is weighed only once a checkpoint has been saved, so a burst of writes passes its limit until the next. `GrowingHoldTest.itKeepsToItsLimit` stays marked.
It weighs the hold by all the orders that were written, even if the hold has been freed before, so a fix needs a new test too.

**Cost.** Admission reads the whole table. Where a shard cannot be read in 20 s of processor time, such a join cannot have a limit on a size.

**Tests.** `LargeKeysTest.soIsOneOfATableThatIsTooLargeToScan`, `InterruptedAdmissionTest.aLimitOnDiskIsNotLeftToSamplesIfACountIsTooCostly`.
