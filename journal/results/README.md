# Raw results of earlier commits

What `shunt bench --json` or the referee printed for [earlier-benchmarks.md](../earlier-benchmarks.md) and
[slow-nodes.md](../slow-nodes.md), named after its workload, size and commit. The output of the runs up to `165e749` was not kept.
That of the first experiments is in [spikes](../spikes).
