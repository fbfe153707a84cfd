# The coordinator's time is the median of the nodes' clocks

**Problem.** [One wrong clock](bugs/one-wrong-clock.md) moved the time in views and expired changelogs. Some forty other places in the coordinator read
the same clock, and several subtract a time that another coordinator wrote.

**Options**, which were reasoned and not all built.
- *The monotonic clock alone.* It tells that a clock has jumped, but not whether from right to wrong. A new coordinator has nothing to go by.
- *A check in the ticker and one in the stamper.* Windows and lags would stay wrong.
- *The median alone.* It does nothing for a sole node, or for a bad time server that all share.
- *The median, whose jumps must last 10 s.* Chosen. Nodes give their clocks in their answers to probes. The coordinator's parts get the result from
  their event loop, so none can read the node's own clock. Of two clocks that disagree, the one nearer to the time so far counts.

**Going back.** A time that is wrong for a month is worse than one that goes back once. It does so only if a majority of the clocks that are heard,
and at least two unless the cluster has one node, says so. To the views that is a retraction like any other.
