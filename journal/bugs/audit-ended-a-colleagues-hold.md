# An audit ended a colleague's hold (U6)

**Who found it.** An independent test (model-run), of `2a98fe00`.

**How it showed.** CI audited the commit that its author held for a review. A test failed, and the hold was rolled back.

**Cause.** `--audit` asks for a hold, so it attaches to any of the same definitions, and then cancelled or promoted it.

**Fix.** It reports the tests and leaves another author's hold alone, with exit 6 or 3.

**Test.** `GraphTestsIT.anAuditNeitherSeesNorEndsAColleaguesHold`.

**Cost.** An audit that was cut short is finished only by the same author, or by `promote`.
