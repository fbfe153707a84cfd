# D15: a `COPY` waited for as long as one node's disk hung

**How it showed.** One follower's disk hung. Small writes went on, but a `COPY` of 3 MB got no answer.

**Cause.** `LoadUploader` waited for all three copies of each file, and a node whose disk hangs still answers pings. The statement's wait could not be interrupted.

**Fix.** Once a file is durable, the other copies have the same 400 ms of grace as a checkpoint's. `FileKeeper` makes the missing copy later. A cancel ends the wait.

**Test.** `LoadCopiesTest.aLoadDoesNotWaitForACopyThatItCanDoWithout`.

**Cost.** A load may be acknowledged with two copies where it would have waited for the third. Two is what was promised.
