# K12: a single node gave up its last checkpoint though it had no snapshot

**Found by** reading the project's own records; the test was expected to fail.

**How it showed.** If no snapshot could be written, the files of the checkpoint before were deleted all the same. Damage to the log then took the ledger back to files that were gone.

**Cause.** A choice: only the deletion might make room.

**Fix.** The files stay until the snapshot is on the disk, which is tried again at each later deletion. The node's own work stops well before a disk is full, so it takes somebody else's files to get there, and an operator must then make room in any case.

**Test.** `SuspectDiskTest.norIfItsSnapshotCannotBeWritten`, unchanged and no longer marked.

**Cost.** A single node that cannot write a snapshot frees no old files, and begins no new generation.
