# A catch-up ran for 8 s, and was thrown away for a rebuild (F4, K53)

**Who found it.** An independent test (model-run), on forty machines.

**How it showed.** After each of two repricings the views caught up for 8 s, gave that up, and were built from nothing in 42 and 26 s.

**Cause.** A round was judged by `shunt rebuild` of its views, and given up at once if that was refused. But that command builds all above them too, from the base tables.
Both rounds ended after the same time, whatever their size, so we take it that both met a refusal. The log of that run does not say. Otherwise a round was given up only once it had taken twice the estimate.

**Fix.** [Two estimates, in the round's second second](../behind.md#the-choice-by-samples), of the plan that would really replace it.

**Tests.** `BehindTest.itIsBuiltAgainAtOnceIfMostOfItsRowsHaveGone` and `oneThatCouldNotBeBuiltAgainCatchesUp`.
`oneThatNoDiskCouldHoldFails` now enlarges only the present sources' samples, and not the images': a view that is as large as before may catch up.

**Cost.** A round that lasts over a second costs the coordinator a plan and a survey. One that changes every row runs to its end, and takes about twice as long as a rebuild would.

**Still open.** On forty machines the round was chosen, and [ran out of memory after 30 s](../where-the-time-goes.md#the-faults). A view that is set aside waits for a cancelled rebuild's way back.
