# M12: `revert` made a view live that failed on an old row

**How it showed.** A division was guarded, a row with 0 was written, and the revert exited with 0. Every read of the view then failed.

**Cause.** Only the checks that a plan builds were judged, and this one came from retained state.

**Fix.** Before a swap or a promotion, the checks that a view gains from existing state are judged too: retained ones, and those of
a view that it now reads. A swap first waits until all that was written before is published.

**Test.** `SecondThoughtsIT.aRevertToRetainedStateThatFailsOnARowIsRolledBack` and `aHealthyViewIsNotRedefinedToReadOneThatFails`.

**Cost.** Such a swap waits for an epoch, or for the end of a large load.
