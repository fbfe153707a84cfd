# A1 to A4: a starved migration, two low estimates and a stale read

**Found by** an independent test (model-run) of 0.6, on unchanged nodes. Each repeated, and its control passed. The causes come from reading. **A1 to A3 are open,** and [A4 is fixed](late-read-was-silent.md).

| | How it showed | Cause | Likely fix | Test |
|---|---|---|---|---|
| A1 | Four jobs each update their own 310,000 rows, again and again. A rebuild of another table stayed queued through ten of those, and so did a `NOT NULL`. With `COPY` both waited for one | A statement that has read over 200,000 keys commits in a pause (`WriteIntake.reviewPause`), which does not ask `isHeldBackByLargeLoad` | One function that says whether a large load may begin, for the queue, the pause and the reservation | None |
| A2 | A filter that 99% of a new window's rows pass, as a rolling `count(*) >= 5`. Admitted with `--max-disk 3849kB`, it took 26 MB | `StandInResults` deals rows into made-up partitions of 8, and `Sample.where` takes the results for real | For the bound, a condition on a made-up value passes every row | `KnownBudgetBugsTest.rowsBelowAFilterOnANewWindowAreCounted` |
| A3 | The same below a new `max(at) - min(at)`: 25 MB for 4.6 | `GroupSample.valueOf` gives the least, the greatest and each percentile one value | The same | `rowsBelowAFilterOnANewSpreadAreCounted` |
| A4 | A node of 700 MB is killed under bulk ingest, and is back after 11 s. The first read lacks four transactions that were acknowledged 17 s before, with no warning. Also seen on three and five nodes | A replay is cut into epochs, and the first that reaches the old frontier is served. `servesFrom` guards only large loads. The promise check excuses all nodes until the cluster is healthy, so it cannot see this | A read waits for the writes that were acknowledged over 9 s ago, and then warns | `LagAfterElectionTest.theFirstReadAfterAnOutageHasTheWritesFromBeforeIt` |
