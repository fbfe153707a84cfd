# A first change was late on slow cores (K47, T5 to T7)

**Found by** the developers. An independent review of the tests (model-run) found that its test had been made easier.

**How it showed.** A node of 48 shards was told of 48 cores, and had a part of one. Its first change took 55.8 s under a bound of 42 s.

**Cause.** The first guess of the speed counted cores, and took each to be a usual one.

**Fix.** Nodes already measure their cores, for balancing leaders: sums a second, stolen time, quotas, and which nodes share them. Where that gives a shard under a quarter of a usual core,
the bound is three times what the work would take at that speed, and 30 times the estimate at most. The same change then took 53.9 s under a bound of 161 s.
The estimate and the pace stay, as a little arithmetic says too little to go by.

**Cost.** On such machines a window must be longer, until the cluster has learnt its speed.

**Left.** Nothing is measured in a node's first 10 s, and other programs are taken to leave half of the cores. `ExpressionCostsTest.andOneOfSlowCores` gives no measurement, and stays marked.
A first doubt of 6.5 would pass it, and mend nothing.

**Tests.** `SlowCoresTest`, `ExpressionCostsTest.andOneOfSlowCoresThatHaveBeenMeasured`.

| Test that was made easier | Now |
|---|---|
| T5, a widened index | It runs at eight rates, from 300,000 to 1.2M rows a second, and passes at each |
| T6, slow cores | The case of few cores stays beside the two above |
| T7, "a little" expressions | The original input is back as `soDoesOneWithALittleMore`, and marked. Its expressions now take longer than the rest of its work. Learning from that would make the cluster seem several times slower than it is |
