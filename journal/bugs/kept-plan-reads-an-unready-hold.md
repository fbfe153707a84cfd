# A prepared read of a hold that was not ready gave the live rows (H3-2)

**Who found it.** An independent test of histories (model-run). While one hold was ready and a second was being built, a prepared `SELECT` of `held.b` gave the old definition's row. Unprepared, it gave `55000`.

**Cause.** [That refusal](unready-hold-shows-live-rows.md) was added where a read is planned. A kept plan has a guard of its own, which did not ask.

**Fix.** It asks too. **Test.** `KeptPlanTest.andThatAHoldWhichChangesItsViewIsNotReady`, which fails without the fix.
