# D3, D4: expiry built a write that could not fit

**Found by** an independent test (model-run).

**How it showed.** One short row expired into each of 1,000 totals of 70 kB. None went, `status` gave no reason, and other writers had gaps of 5 s. With 9,000 of 50 kB the coordinator ran out of memory.

**Cause.** A batch was bounded before the stored totals were read, and was counted nowhere. The coordinator let a write wait that was larger than its whole backlog. Only a conflict halved a batch, and never below a row of each shard.

**Fix.** `BatchMemory` counts the rows, the groups and the stored totals against a sixteenth of the heap, and tells the pool. Any lack of room halves the batch, down to one row. Any other failure, also of the commit, shows in `status`, and the other tables go on.
`WriteIntake` refuses a write that is larger than the backlog with `54000`.

**Test.** `ExpirySimulationTest.aBatchIsBoundedTogetherWithTheStoredTotals` and `WriteIntakeTest.aWriteThatIsLargerThanTheBacklogIsRefusedAndDoesNotWait`.

**Cost.** A batch that turns out too large is read again at half its size. The rate of expiry was not measured again.
