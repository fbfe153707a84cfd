# P3: a Kafka source took 6 to 21 s to read again after a failover

**Found by** the promise check.

**How it showed.** `promises/run ./shunt kafka`, on a machine with several times more work than cores. Twice the source also gave up on `describeConfigs`,
though the broker was up.

**Cause.** Only the coordinator had ever run Kafka's client. A new one loaded its classes on the first connection, which is over half a second of processor time
in two threads, one after the other. They got a third to an eighth of a core, as the node was also replaying the log. The 5 s of the first request ran meanwhile.

**Fix.** Every node makes a run's first requests once, as soon as it learns of a source (`Standby`). It lands nothing, and ignores any error.

**Test.** `StandbyTest`. In that scenario, alone on three cores, a new coordinator's source streamed after 3.3 and 3.2 s before, and after 0.9 s twice now.

**Cost.** Every node logs in to the brokers once for each source, and keeps the client's classes in memory.

**Still open.** When all nodes start at once, none has had the time. That took 9.2 s before and 4.5 s now, in one run each. The overloaded machine was not tried again.
At 118a1670, on four cores, the scenario held, and the source read 4.3 s after the election that followed the restart of all nodes. So what is left needs an overloaded machine.

## After a restart of all: not fixed
The scenario was run on three cores beside 15 busy loops, once as it was, and once with the attempt below.

| Seconds | As it was | With the attempt |
|---|--:|--:|
| From the restart until a node coordinated | 28 | 33 |
| From then until the cluster was `healthy` | 5 | 6 |
| From then until the source streamed | 3 | 2 |

**Cause.** Most of the time is [the cluster's own](no-coordinator-after-a-restart.md). The source's steps then come after it, and not beside it: a run takes its tables from a snapshot before it connects,
and there is none until the shards have recovered. No request timed out in these runs, and 20 s after the election was not seen again.

**Tried.** Each node kept a note of a Kafka source on its disk, and ran the client at its start, before it had replayed its log. The source streamed 7.9 s after the election, against 8.3 s.
That is not worth a file, so it was taken out. Beginning a run without a snapshot was not tried. It could save at most the last line, as no row can be read before that.

**Test.** `SinkTest.aRunBeginsWhileTheShardsRecover`, expected to fail. It shows the order of the steps, and measures no time.
