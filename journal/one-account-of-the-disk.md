# One account of a node's disk

**Problem.** Copies, merges, spares and migrations each looked at the free bytes once, alone, and all counted on the same ones ([the bug](bugs/copies-fill-a-disk.md)).

**Design.** Each node has one `DiskAccount`. Work that writes takes a promise of its bytes, which shrinks as it writes. It is admitted against the free bytes less the promises that are at least as urgent,
and asks again with each piece. So the less urgent gives up when the more urgent comes, with nobody to tell it. Probes bring what the migrations have been promised. [The manual](../docs/outages.md#what-is-copied) has the order.

A third copy begins only with room for the largest replica to spare, but may go on until that is used. So a merge does not end it, and one that has given up does not begin again at once.

| Option | |
|---|---|
| Keep the account on the coordinator | Merges begin many times a second, and its figures are a probe old |
| Raise the line of copies to that of builds | It ignores a migration's reserve, and merges of a gigabyte |
| Have a follower refuse a checkpoint's merged files | It would fall behind for good, as only an install frees the old ones. If both followers did, checkpoints would stop |
| Rank spares below migrations | With five voters checkpoints wait for a spare, and a migration waits for checkpoints |

A follower takes each checkpoint's new files even if it lacks the replica, so a copy that was refused would have come a merge at a time. Those files now count as the third copy that they are.

On four nodes with one lost, where one survivor had 600 MB free and was to take 430 MB, 0.6 went down to 217 MB and refused all writes. Now that node's free disk was never seen below 394 MB, and no write was refused.

**Cost.** On a tight disk shards keep two replicas until room is made, and merges wait for a migration.

**What is left.** Homes are placed without a look at free disk, so a refused copy does not go to a node that has room. A third copy that is finished is never dropped. Loads' files and queries' spills have their own checks.
