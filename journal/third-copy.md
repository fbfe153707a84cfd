# A third copy while a replica is away

**Problem.** With five voters a write is acknowledged on three disks. But a checkpoint counted with two copies if the third replica was absent, slow or 400 ms late, and the log was trimmed behind it.
Two lost disks could then lose acknowledged writes.

| Option | |
|---|---|
| Wait for the third replica | No checkpoint while a node is away, so writers are held within seconds |
| Keep the log on disk, and go back to the last checkpoint that had three copies | All shards would have to go back together, so every replica would keep that checkpoint. So would the journal, though a swap cannot be taken back. And the files of loads would have to stay |
| A stand-in at once | A whole copy of twelve shards at each restart |
| **Send only the new files to another node** | Chosen. The others were not built |

**Design.** Files never change, so the absent replica's disk is still a third copy of all the older ones. The coordinator names a spare for each shard. The leader sends it the new files at once if a follower is
known to be missing, and otherwise when one is late; the save ends when either has them. That is Dynamo's hinted handoff. A spare is simply a follower that lacks the parent, and those already kept new
files for their repair. They now also flush the manifest, and drop whatever the newest one does not name, so a spare never has more than the shard.
It is discarded like any surplus copy, unless it has files of a later checkpoint than the one on which that was decided.

When no node holds a shard, the coordinator names those that have parts, and `Salvage` puts it together. That replaces the timer on which damaged replicas did so.

**Cost.** None while followers keep up. A late follower's files are sent twice.

**Tests.** `ThirdCopyTest` has real files, and `TwoLostDisksTest` the whole cluster, in simulation.

**What is left.** If the spare fails too, the checkpoint counts with two copies, and nobody sends those files later.

## On forty machines
About 1,100 transfers to spares failed in one load and build, in two ways.

- In 386 the spare's folder had been closed. Files of backfills and merges go ahead of their checkpoint, with no manifest, and only a manifest kept a spare from being discarded.
  A spare now also stays while such files come, and for 10 s after. What arrives during a discard waits for a new folder.
- The others that we looked at could not read from the leader. By the code, the late follower had finished first, and the leader had withdrawn its offer. Nothing is missing then, and it is no longer logged.
