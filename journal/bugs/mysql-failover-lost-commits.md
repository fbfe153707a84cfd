# S3-5: after MySQL had failed over to a replica that lacked a commit, the table stayed wrong

**Found by** an independent test of sources (model-run). `b213ac10` has it too.

**How it showed.** With GTIDs, the new primary's transactions landed on top of the lost one. A total that is always 300 read 350, under `streaming` and `fresh`.

**Cause.** The new server numbers its commits under its own UUID, so no number went back. The comparison saw that the origin lacked a landed GTID, took it for a replica that is behind, and never judged again.

**Fix.** Another server at the address begins another run, and each run first asks whether the origin has all that has landed. If not, the source stops. If it is the same server as before, it is `retrying`,
as MySQL sends a transaction a moment before it counts it. A server is now known by its UUID too, as a clone can have the same `server_id`. Tagged GTIDs are read, and places from before GTIDs were turned on no longer count.

**Cost.** One query at each start. A login that names a lagging replica stops the source for 30 s at a start.

**Test.** `DebeziumOrderIT.aServerThatLacksATransactionWhichHasLandedStopsTheSource`.
