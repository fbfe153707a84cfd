# A long epoch or a pause made a healthy view fail (K7, M13)

When an epoch took 30 s, the coordinator set aside the views of whichever migration was running, with `XX000`. The cause could be another view, or a pause.

The length of an epoch no longer blames anything. A slow view is found by [its own processor time](one-limit.md), and can be stopped.
The test is `OverrunTest.aLongEpochBlamesNoView`.

## Epochs that keep failing
The same guess remained for 30 s of failed epochs that named no store. A node now reports in which stores the disk last failed an epoch, or in
which its last run ended, until something is published (`Report.interruptedIn`). Of the stores that only the waiting migration's views need,
just those are set aside, and the state that is retained for a revert, which nobody reads.

The tests are `FailingViewTest.aFaultThatPassesFailsNoViewThatHadNoPartInIt` and `FileTrailTest`.

The cost is one field at level 2. At level 1, or if the failure is in no store's work, a redefinition waits until the fault has passed.
A node that is killed from outside during a stall, and just as it computes such a store, still names it.
