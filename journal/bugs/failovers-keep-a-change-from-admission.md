# A change was never admitted while failovers kept ending its estimate (K23)

**Found by** the audit of the promises (model-run).

**How it showed.** `apply` of a new join, with a budget, did not return for as long as coordinators kept failing.

**Cause.** Admission counts the keys of whole stores, one after another. The counts were only in the coordinator's memory, so each successor began with the first.

**Fix.** `KeyCounter` gives each finished count to all nodes, and asks them before it begins one. They drop the counts when the admission is decided,
as the next must see the rows as they are then, or five minutes after the last if nobody takes it up again. The log was not used: a count is over 64 kB, and losing it costs only time.

**Test.** `InterruptedAdmissionTest`.

**Cost.** Three endpoints, used from feature level 5 on.

**Left.** The count of one store must still fit between two failovers.
