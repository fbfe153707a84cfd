# A change with a budget waited for ever for its own source's copy (D1)

**Who found it.** An independent test (model-run), of `2a98fe00`.

**How it showed.** `apply --window 30m` added a source's table of 600,000 rows and joined it in a live view. It never ended, and the source's other table stood still.

**Cause.** A queued migration with a budget holds new large loads back, so that its turn comes. This one waited for a copy, which is a large load.

**Fix.** It holds loads back only while it waits for no copy. The waits are still written pair by pair.

**Test.** `PartialAnswersIT.aChangeWithABudgetLetsTheLargeCopyBeginThatItWaitsFor`.

**Cost.** Once the copy has ended, the change may have to wait for one client's load that began meanwhile.
