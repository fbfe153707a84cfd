# Running the tests side by side

**Problem.** `./check` took 12 minutes on 32 cores and 16 on two, as test classes ran in turn. Several wait on real timers
and leave the cores idle.

**Choice.** Maven starts one JVM of tests for every four cores. Each test passes on two, so a fault test has twice what it
needs. We did not try more JVMs, or threads within one: a starved fault test says nothing about the system.

Tests used to take any port that they saw free. That races once they run together, and not only at the start: a killed node's
port is free until the node returns. `Ports` now locks one byte of a shared file for each port, until the JVM exits. Four
JVMs that reserved 960 ports each at once got 3,840 different ones.

**Measured**, one run each on a busy machine, with compiling and linting.

| Cores | JVMs | Left out | Time |
|--:|--:|---|--:|
| 14 | 3 | Nothing | 5:57 |
| 12 | 3 | Nothing | 6:52 |
| 12 | 3 | Four classes and one test | 4:33 |
| 2 | 1 | The same | 13:37 |

No fault test failed in these. In the second, `BenchIT` failed a new assertion on the estimate of disk.

**Wrong guess.** We expected the first five tags to bring two cores near 11 minutes. So the rest of `MembershipIT` (74 s) and
`RandomViewsIT` (45 s) are tagged `long` too, which by subtraction leaves 11:38. `PromisesIT` (164 s) and `SuspectDiskTest` (52 s)
stay, as nothing quicker holds what they do. The tags have a price: only `./check --all` holds a real node to its memory
budget, or grows and drains a real cluster.

## When CI had grown to 48 minutes
The tests of `engine` and `cluster` took 21 of them, on 8 JVMs that mostly computed on one thread each. `EveryStepTest` alone took up to 520 s.
Those two modules now get a JVM for every two cores, and the three longest simulations run their cases on three or four threads. Each case has its own seed and world, so it is the same test.
The tests that start real processes keep their four cores.
