# T13: one open DELETE stopped the expiry of all tables

**Found by** an independent test (model-run).

**How it showed.** A client deleted a row inside `BEGIN`, and the row came due. No row of any table expired for a minute, and `status` gave no reason.

**Cause.** The commit of expiry waited for that row's lock without a limit, on the one thread of all tables. By reading, a table whose writers wait for a swap did the same.

**Fix.** Before each batch expiry asks the coordinator what is held. It leaves out locked rows and such tables, and `status` says so. If a lock is taken in between, the commit gives up after a second.
A test of this fix (model-run, V4) locked more of the oldest rows than a batch has, and none behind them went. Each read now offers twice as many more as the last found locked, up to 196,608.

**Test.** `RetentionIT.aFrontierIsOfOneColumnAndAnOpenDeletionHoldsUpOnlyItsRow` and `ExpirySimulationTest.rowsExpireFromBehindMoreLockedOnesThanABatchHas`. The lock that comes in between, and the table that waits for a swap, have none.

**Cost.** One more question to the coordinator's loop for each batch. A swap that begins to hold its writers just after that question still holds up the round.
