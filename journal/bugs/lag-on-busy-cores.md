# A fault or a load on busy cores made writes late (K33, K35, K29)

**Found by** the check of promises under faults and the referee (both model-run), and the benchmark on forty machines.

**How it showed.** Acknowledged writes took 10.3 to 53 s to show: after a fault on overloaded cores, beside a `COPY`, and after the loss of a zone in a large change. A Kafka source was 20 s late after a restart of all.

| Cause | Fix |
|---|---|
| Writes were acknowledged by estimates of their cost, also in a failover and in a handover's pause | [The lag window](../lag-window.md) withholds the answer |
| A failover could have 3 s of work to replay, and writers were let in freely once they had waited for 3 s | It is 1.2 s, and they are slowed until a checkpoint is recorded |
| One log entry could take in many epochs' rows | The gate is asked again as the entry fills |
| One table's backlog kept out the writers of all | After 6.5 s, a write that fits its own table's window goes ahead |
| A part of a load could take 2 s, and the next was already in the log when that proved wrong | Its rows take 0.8 s. Unless parts are quick, the next is sized once the last has ended. The first has 500 rows |
| A source took its catalog from a read, and so did not connect until the shards had recovered | From feature level 5 it asks the coordinator |

**What is left.** The writes just before a fault are late if the cores are also taken in that moment: `FailoverAtFullRateTest.andHoweverSlowTheReplayIs`, and after a lost zone `SlowedWritersTest.orTwentyTimes`. [A shorter replay](../lag-window.md#failovers) passes the first at two fifths of the rate, and was not kept. K35's run was never traced, and K29's was not repeated on forty machines.
Both of K29's guesses are in the simulation, where each gave 10.7 s before the fix.
Six real nodes on two cores did not show K29: a zone that froze in a change at the full rate gave 6.4 s before the fix, and 6.5 s after it.
The referee, with faults in the first seven changes of `parcels` and five nodes on three cores, saw a lag of 5.1 s and a stall of 2.7 s. All were single runs.

**Cost.** See [the window](../lag-window.md#cost). One more endpoint.

**Tests.** `SlowedWritersTest`, `FailoverAtFullRateTest`, `CostlyLoadTest.andThoughOtherWorkTakesMostOfTheProcessorsMeanwhile` and `SinkTest.aRunBeginsWhileTheShardsRecover`.
