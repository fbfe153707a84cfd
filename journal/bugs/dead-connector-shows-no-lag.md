# I3: a source whose connector was dead showed no lag

**Found by** an independent test of sources (model-run), at `b213ac10`.

**How it showed.** 40 s after Kafka Connect was killed, or the connector deleted, the source had under 1 s of lag and its views were `fresh`.

**Cause.** A source counted as current once it had read its topics to their ends, unless Connect said that the connector was not running.

**Fix.** `Liveness` keeps the last proof: the commit time of the last transaction that has ended, of any table. PostgreSQL's heartbeat is such a transaction. For MySQL, the connector's
own heartbeat counts too, which it sends only on an event from its server. Connect's answer now only explains the lag. Fills and the check for compacted tombstones still go by the topics' ends,
so that a long interval, or an origin whose clock is behind, starves neither.

**Tests.** `DebeziumOrderIT.silenceIsLagUntilATransactionEnds` and `orUntilMysqlsConnectorSendsAHeartbeat`.

**Cost.** The lag includes the heartbeat's interval, and whatever the origin's clock is behind. A quiet MySQL without heartbeats is `source behind`, and `status` names the settings. We did not demand those, as no row is wrong without them.
