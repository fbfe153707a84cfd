# Y1, Y2: a node that returned to a small disk never caught up

**Found by** an independent test (model-run) of [the account of a disk](../one-account-of-the-disk.md), on real nodes.

**Y1, a regression.** A table was loaded again while a node was away. The node came back with 480 MB free, needed 134 MB for each shard, and stayed behind. 0.6 caught up in 20 s.
Such a copy was judged as a merge, which must leave 384 MB, and nothing else frees the old files. It now need only leave the 256 MB below which writers stop. `RoomForCopiesTest` shows it.

**Y2.** With 230 MB free, a stale replica took a checkpoint that it could not install, down to the last MB, and the log then failed to write.
`RoomForCopies.forACheckpoint` never refused a replica that had data. It now treats a third copy that is behind as it does a spare, which must leave the writers' 256 MB. `RoomForCopiesTest` shows it; it was not rerun on real nodes.

**Left to try.** Such a node stays behind until room is made: drop a stale third copy whose successor does not fit beside it. A stale second copy is still never refused a checkpoint's files.

**Leads.** `Deadline.isStarved` may count a pause once a write has used its 3 s. With all leaders on trial there is nobody to compare with, so long epochs fail every trial.
After one slice of a large transaction has overrun, later ones may get only 0.75 s.
