# I14: a second copy never ended if it outlasted the origin's `idle_session_timeout`

**Found by** an independent test of sources (model-run), at `b213ac10`.

**How it showed.** After `VACUUM FULL`, a large table was copied again and again. Each copy was finished, and then thrown away.

**Cause.** The connection for queries is idle during a copy, and is needed before its commit. The server had closed it.

**Fix.** A source turns off all five of the server's timeouts that exist in its version. A proxy may drop the connection all the same, so `Copier` opens it again after
the two long waits, for the slot and for the rows, and checks that the server still has the same history.

**Test.** `IdleConnectionTest`.

**Cost.** Two round trips for each copy.
