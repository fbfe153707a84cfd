# D1, K56: a load was acknowledged with too few copies

**Found by** an independent test of storage (model-run). K56 came from a list of the manual's promises.

**How it showed.** A `COPY` waited for a large one while its three holders came back with empty disks, one at a time. It was acknowledged, and no generation could compute again (D1).
With five voters, a load whose third holder failed was acknowledged on two disks (K56).

**Cause.** The gateway counted the copies once, before the wait, and two were enough in any cluster.

**Fix.** The coordinator counts them itself, and makes what is missing (`LoadCopies`). A commit enters the log only while every counted holder is still the same process; otherwise it is counted again.
A load that cannot get its copies within 12 s is abandoned, and its client gets `40001`. With five voters a file needs three copies, and `FileSpread` turns to another node for one that fails or hangs.

Incarnations in the manifest would have needed a new feature level, and gateways that all know it. This way changes no record, and the ledger's own rule stays as it was.

From feature level 5, each holder reads its copies against their checksums before the gateway asks to commit, and again every few seconds while the commit waits. One that is damaged is made anew.

**What is left.** Damage after the last reading is found only by `FileKeeper`, as is damage after the commit. No command gives up a load that `b213ac10` committed without any copy.

**Test.** `LoadCopiesTest`.

**Cost.** One more round of small messages for each load. At level 5 there are two more, and each holder reads the load once more before the commit.
