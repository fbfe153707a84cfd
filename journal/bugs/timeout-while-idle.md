# `statement_timeout` ran out while the client was idle (S7)

**Found by** an independent test of clients (model-run).

**How it showed.** After a pooled connection had been idle for longer than its timeout, each run of a prepared statement with a large array failed at once with `57014`.

**Cause.** The last statement's timer had set the flag, and Bind read its parameters before anything cleared it.

**Fix.** `Session.supervise` starts the time limit afresh for each message.

**Cost.** One more timer for each message, where a timeout is set.

**Test.** `IdleTimeoutTest`.
