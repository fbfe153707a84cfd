# A hold that was not ready showed the live rows in the schema `held` (L2-3)

**Found by** an independent test of heavy writes (model-run).

**How it showed.** One of two holds fell behind a heavy write. `held.a` then gave the live definition's rows with no warning, and `shunt diff` compared the other hold and found no change.
In `b213ac10` the same happens while a hold is built again.

**Cause.** The schema `held` is the live version with the changes of the holds that an epoch serves. One that it did not serve was just left out.

**Fix.** The frontier names what such holds change, and a read of that fails with `55000`. `diff` counts them among the holds, so it asks which one is meant, and refuses one that is not ready.

**Test.** `HeavyWriteIT.aHoldThatIsBehindShowsNoLiveRowsBesideAnother`.

**Cost.** One component of `Frontier`.
