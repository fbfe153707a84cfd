# K1: with five voters, a checkpoint could count on two disks

**Found by** the design itself: it was what [the third copy](../third-copy.md) had left.

**How it showed.** A shard's third replica was down, and its spare could not write. Checkpoints went on, and the log was trimmed. Two lost disks then lost the shard.

**Cause.** There was one spare, and one try.

**Fix.** With five voters the coordinator names all other nodes, best first, and the leader asks them in turn until one has the new files. The save does not end before that, so the log keeps the writes, and epochs go on.
After 30 s it fails, says whom it asked, and a new generation tries again. With fewer than three usable nodes no checkpoint is cut, and `status` says so.
A spare also keeps an earlier checkpoint's files until it has the recorded one's. It used to give them up for a later checkpoint, which might never be recorded.

**Tests.** `TwoLostDisksTest.norIfSparesFail`, `ThirdCopyTest.butGivesNothingUpForACheckpointThatIsNotRecorded`.

**Cost.** While no node can take the copy, swaps and changelogs wait, and so do writers once the log is full. `Followers` has a new component, so this holds from feature level 5 on.
