# F5, Z3: third copies filled a disk, and all writes were refused

**Found by** an independent test (model-run), on forty machines and then on one.

**How it showed.** A minute after one node of four was lost, a survivor took copies until it had 217 MB free. Every write then got `53100`, for good. Beside a migration the copies took its reserve, and it was rolled back.

**Cause.** A copy was admitted once, if it left the very 256 MB at which writers stop. It knew nothing of merges or migrations. Catching up and replacing a replica were not judged at all, and a merge went on down to 32 MB.

**Fix.** All draw on [one account](../one-account-of-the-disk.md), and a third copy gives way first.

**Tests.** `CopyLimitsTest.aThirdCopyLeavesTheRoomOfAMigrationButASecondTakesIt` and the case after it; `DiskAccountTest`, which also takes over the test of copies that share the room.

**Cost.** A third copy needs more free disk: 384 MB and the node's largest replica.
