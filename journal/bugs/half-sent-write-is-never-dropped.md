# D18: a half-sent write was never dropped while loads kept coming

**How it showed.** In the simulation, its room in the backlog was still reserved two minutes after its gateway had died.

**Cause.** Every load reset the timers of `WriteIntake`.

**Fix.** They pause during a load, and go on after it.

**Test.** `HalfSentWriteTest`.

**Cost.** None.
