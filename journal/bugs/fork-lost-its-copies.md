# A fork without a fill lost its copies

**How it showed.** Seed 5073 of `RandomEditsTest`: one of two equal views was edited, and planning ended with "looks up a row that need not be on its shard". The validator
stopped the plan, so no answer was wrong, but the edit could not be applied.

**Cause.** A plan that has a fork and no fill gives the fork an empty one, so that the swap waits for a checkpoint. That step put back the fork's edges as they were before
their lookups had been routed through copies.

**Fix.** It adds the fill to the routed edges. The test is `edits/fork-with-a-lookup-and-no-fill.sql`.
