# N-H3, N-O8: three seconds of one wrong clock moved the views' time for good, and expired changelogs

**Found by** independent tests of the core and of the operator's tools (model-run).

**How it showed.** The coordinator's clock was a day ahead for 3 s. A view of the last hour then counted nothing for a day, and said `fresh`.
Restarts and rebuilds did not help. A position that was 9 s old in a changelog of one hour got `72000`.

**Cause.** Ticks, stamps and windows took the coordinator's wall clock unchecked, and the time in views is the greatest tick.

**Fix.** The coordinator goes by [one agreed time](../the-agreed-time.md). A tick deletes ticks that are over 5 s ahead, if a majority of the clocks
confirms it. While the time is in doubt, or a tick is ahead of it, the status lists the views of the time as catching up.
Changes [age by the monotonic clock](slow-clock-expired-changes.md).

**Tests.** `WrongClockTest`, `AgreedClockTest`, `TicksTest`.

**Cost.** A field at feature level 5: a node's clock in its report. A sole node that wakes from sleep follows
its clock 10 s late. At level 4 a coordinator of several nodes hears no other clock: it sits out a jump of 10 s, and reports a tick that is ahead, but removes none.

**What cannot be told.** If most clocks are wrong when a coordinator starts, that looks like an outage of that length.
