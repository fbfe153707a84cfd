# S3-5: after MySQL had failed over to a replica that lacked a commit, the table stayed wrong

**Found by** an independent test of sources (model-run). `b213ac10` has it too.

**How it showed.** With GTIDs, the new primary's transactions landed on top of the lost one. A total that is always 300 read 350, under `streaming` and `fresh`.

**Cause.** The new server numbers its commits under its own UUID, so no number went back. The comparison saw that the origin lacked a landed GTID, took it for a replica that is behind, and never judged again.

**Fix.** Another server at the address begins another run, and each run first asks whether the origin has all that has landed. If not, the source stops. If it is the same server as before, it is `retrying`,
as MySQL sends a transaction a moment before it counts it. A server is now known by its UUID too, as a clone can have the same `server_id`.
Two more things made the origin seem behind for ever, and so disarmed the comparison: a tagged GTID (S3-8), and after a failover the places from before GTIDs were turned on. Both are mended, with no test in the build.

That first fix missed the usual timing, as a second independent test (model-run) showed: the lost commit is in Kafka, and has not landed yet. So `LostCommits` now asks before each transaction lands too.
That at first stopped a new source at a commit which waited for a semi-synchronous replica. It is now `retrying` if the server's log has the change. The build has no test of that.

**Cost.** One query for each transaction while the source keeps up, and few in a backlog. A login that names a replica which lags by over 2 s stops the source for 30 s.

**Tests.** `DebeziumOrderIT.aServerThatLacksATransactionWhichHasLandedStopsTheSource` and `oneThatItLacksAndThatIsStillInKafkaNeverLands`.
