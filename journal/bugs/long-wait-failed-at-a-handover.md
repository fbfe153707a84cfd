# A statement that had waited long failed at a planned stop (H3-3)

**Who found it.** An independent test of histories (model-run). A `DELETE` had waited over 12 s behind a large `COPY`. When the coordinator got SIGTERM, it failed on another node with `57P03`.

**Cause.** A request's patience counted from its first try, so one that the coordinator had rightly held had none left.

**Fix.** When its patience has run out, a request first looks whether the coordinator is being succeeded. A successor gives it its patience again.

**Test.** `CoordinatorLinkTest.aTryThatWasHeldBeyondItsPatienceIsRepeatedWithTheSuccessor`, which fails without the fix.
