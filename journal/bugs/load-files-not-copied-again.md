# K1: an acknowledged `COPY` was lost when disks were replaced one at a time

**How it showed.** A `COPY` waited behind a long load, so for minutes its rows were only in its files. Three disks were emptied in turn, each
after `status` had shown no replica behind. The rows were then nowhere, and no epoch finished again.

**Cause.** Nothing but an epoch ever looked at a committed file. `status`, drains and the placement of replicas knew nothing of them.

**Fix.** The coordinator's `FileKeeper` asks each run of each node which of those files it has, and copies what is missing.
- If a holder is gone or draining, or the rest are too few, another node stands in. The log is not changed: epochs' orders name the stand-ins,
  and a new coordinator finds them by asking.
- Files that have waited for 10 s are read and compared with their checksums, round after round, and a damaged copy is replaced.
- A node that lacks a file, or has not yet said what it has, counts as having a replica behind. A drain waits for that too.

**Test.** `CommittedFilesTest`. The simulation's storms used to lose no second disk until the loads of the time were in a checkpoint. They now do as soon as
each committed file has two whole copies again.

**Cost.** Copies travel through the coordinator, and so do up to 8 MB/s for the check, while files wait that long. That needs no new message, so
it works at feature level 1.
