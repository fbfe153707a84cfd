# E1: a rolling month gave wrong totals above a window of the reverse order

**Found by** an independent test (model-run) of 0.6.

**How it showed.** `sum(amount) OVER (ORDER BY at RANGE '1 month' PRECEDING)` over a view that numbers rows by `at DESC` gave 111 for 100. Groups above it stored the wrong totals.

**Cause.** The planner put the call on the lower window's stack, with its frame mirrored. That made `FOLLOWING` by months, which the binder refuses: such a bound goes back and forth, and the operator moves it only forward.

**Fix.** `Frame.followsUnevenly` is the one test, for the binder and the planner. Such a window gets a store of its own order.

**Stores of 0.6.** The wrong call is visible in the dataflow, so each new coordinator looks for it (`MisplannedStores`), sets that stack aside, and has it and the views below it built again.

| Not chosen | Why |
|---|---|
| A new revision of the semantics | An older coordinator would take it for a dispute over time zones, and set aside every view that reads an instant from text, for the whole upgrade |
| Planning the text again | The groups above keep their identity, and so their wrong rows |

**Tests.** `stacks.txt`; `RollingUpgradeIT.aRollingMonthOnAReversedStackIsBuiltAgainAndOtherViewsAreNot`, which begins on the real 0.6.

**Cost.** One more store for such a window. The other views on an affected stack are unreadable until it has been built again.
