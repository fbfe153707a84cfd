# V18: tiny doubles failed a view with `22003`

**How it showed.** `stddev` of `1e-200` and `2e-200`, and a running `AVG` of `5e-324`, 0 and 0, failed where PostgreSQL gives 0.

**Cause.** `Moments` cast an exact quotient to a double, and `FrameAggregator` divided two. Both steps refuse a result that rounds to zero.

**Fix.** Each gives 0 there, as the `AVG` of a group did already.

**Test.** The lines on tiny doubles in the engine's `queries.sql`. **Cost.** A statistic of doubles computes its quotient twice as it is read.
