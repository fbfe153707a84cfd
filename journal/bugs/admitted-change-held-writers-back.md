# An admitted change held writers back (K32, T5)

**Found by** the developers.

**How it showed.** On a cluster that was busy 90% of the time, three views replaced one of their kind. That was admitted, with an expected load of 227%.

**Cause.** State that replaced other state was judged only above four times the old upkeep. Also, the present writes were taken to need at least 68% of the time, while new state was priced at a speed at which they would need 45%.

**Fix.** The factor is two, to which a close look is tested. That alone gave a least load of 93%, and still admitted the change. New state is now also priced at the speed that is assumed for the present writes.

**What is left.** The time with both versions is not judged. Counting it would refuse every edit on a cluster that is over half full, which `norBecauseTheOldStateIsRetainedForAWhile` forbids.
A fix needs hidden state that gives way to writers. The judgement also still goes by the cluster's best day.

**Cost.** More refusals on a full cluster.

**Tests.** `KnownBudgetBugsTest.norIfTheyReplaceOneOfTheirOwnKind`. `writersAreNotHeldBackWhileBothVersionsAreFresh` stays marked.
