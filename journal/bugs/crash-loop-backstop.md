# A node that ran out of memory left no sign of why

No [count of bytes](one-limit.md) is complete, and whatever it missed killed nodes in every replay until somebody dropped the view.

Each thread now marks the stores that it is computing in a mapped file (`FileTrail`), and the launcher has the JVM leave a note when the heap runs
out. The next run reports both to the coordinator. After two such deaths in one store, on any nodes, `EpochFailureHandler` treats it as work that passed
the limit: a live store is set aside and built again, a patch is built in bulk, and any other migration is rolled back. A node that is killed from
outside leaves no note, so it blames nothing.

The tests are `OverrunTest.aViewThatKillsNodesIsSetAsideAndReturns`, in which nodes count no bytes, and `FileTrailTest`.

The cost: the files `trail`, `deaths` and `out-of-memory` in a node's folder, and `Report.deaths` at feature level 2. A store that happens to be
running both times that a query takes the heap is set aside too. A death outside any store's work, or at the hands of the kernel, still blames nothing.
