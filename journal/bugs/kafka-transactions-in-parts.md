# Kafka's and Debezium's transactions landed record by record

**How it showed.** A reader saw a part of a transaction, and a source that stopped at its second record kept the first.

**Cause.** The source committed after any record. Kafka's consumer gives neither a record's producer nor the markers that end transactions.

**A first fix** committed only after reading to the end of every partition, with no transaction open. Busy topics have no such moment, so it gave up after 3 s.
If each transaction has a record between two of the one before, no prefix of the log will do at all.

**Fix.** From the first record that may be of a transaction, a `Scout` reads ahead and finds *cuts*, and the consumer reads and commits one cut at a time.
- It fetches the batches themselves, with their producers and markers. That takes inner classes of Kafka's client, through `BatchFetcher`.
- It notes the partitions' ends twice. A transaction with a marker before the first ends has all its records before the second. The cut is all before the second,
  less the records of other transactions (`ProducerTransactions`).
- Markers are written one by one, so a partition without one may belong to a transaction that has ended, or to the producer's next. Since Kafka 4 the epoch
  tells. Before that the scout asks the transaction coordinator between the two ends, and makes no cut while it is in doubt.
- A cut can have gaps, which the position keeps. The next is read from the first gap, and the records that went ahead are applied again, so the last of a key wins.
- Debezium's records name their transaction. One is left out while any partition has had a record of it in the last second, and so is all behind it
  (`DatabaseTransactions`). If the records carry the connector's metadata, the scout also reads the last record of its topic of transactions,
  and one that has begun there waits until a second after its end (`Boundaries`).

**Three bugs of that fix.**
- When a partition's leader changed within a transaction, the source stopped for good, saying that records were lost. Its position lay after the new leader's
  marker, but named the epoch of the last record. That was so before, but only a new run sought the position, and now each cut does. The epoch now follows markers too.
- The consumer gets nothing behind an open transaction, so one that was left open held up every partition of every topic. A cut is now split among
  the groups of partitions that share no transaction, and each part is read only once it can be (`CutQueue`).
- A user with a quota could not read at all. The broker answered the second fetch with nothing, the source began again, and the first fetch used the
  quota up again. The second fetch now waits. It counts against the quota, so such a source reads half as fast as it did.

**Tests.** `KafkaSourceIT`, `CutsTest`. The way of Kafka 3 is tested without a broker; the first also passed once on one with `transaction.version=1`.

**Cost.** All topics are fetched twice, as only a batch tells for sure that it is of no transaction (`TransactionWatch`),
and Debezium's are parsed twice and land a second later. While it waits, the scout makes three small requests ten times a second.
A backlog is one commit, which a failover begins again. An earlier release ignores the gaps in a position, and so applies and counts some records again.
A new version of Kafka's client may need changes in `BatchFetcher`.

## One partition that stalls
**How it showed.** A producer that has lost a broker goes on with its other partitions. So the end of a transaction, and some of its rows, could come long before the rest, and those rows landed alone.
If it was the topic of transactions that stalled, nothing had begun there, and nothing waited.

**Fix.** An end says how many changes went to each table. `Boundaries` now reads all recent ends, and a transaction of a connector that announces them waits for its own,
and then for that many changes (`AnnouncedEnds`).

**Tests.** `CutsTest`, `KafkaSourceIT.aTransactionThatDebeziumHasEndedWaitsForAPartitionThatHasStalled`. Both write Debezium's records by hand; no real connector was run.

**Cost.** The topic of transactions is read whole, from its last 65,536 records on, and the last 32,768 ends stay in memory.

## Waits in vain
**How it showed.** That wait also held up sources whose changes had all come, for a minute, and then left them without it for an hour:
- after a table or a column was added, as one topic was read from its beginning and the others' share of recent transactions had long landed;
- after a backlog of a few thousand transactions, as a busy partition's oldest were forgotten before they were counted;
- behind a filter, or with an end that was lost, however many later transactions had arrived.

**Fix.** Counts were forgotten in the first two cases, which the next section undoes. And partitions keep their order: a change is not awaited once every partition of its topic has a later transaction,
nor an end once a later transaction has one.

**Tests.** `CutsTest`, `KafkaSourceIT.aTableThatIsAddedDoesNotWaitForChangesOfOthersThatHaveLanded`.

## Long stalls, and stalls as a table is added
**How it showed.** The two fixes above left these as known issues. A transaction still landed in parts, and its views were called fresh:
- if a partition stalled for over a minute. The source then took the changes to be filtered out, and waited for no others for an hour;
- if it was stalled as a table or a column was added, however briefly.

A source also waited its minute in vain for a part that `40f579d` had landed, or when a connector sent a part again. Reading the code for this fix showed two more ways to land a part.
What piled up behind a stall pushed the awaited transaction out of memory. And the oldest transactions of a long backlog landed a second before their changes in quiet partitions.

**Cause.** The source guessed where it lacked knowledge. It knew nothing of changes before its position, so it dropped all counts when topics began unevenly, and needed a time limit for the rest.

**Fix.** Time alone no longer ends a wait.
- If an end counts more than has come, `LookBack` counts what lies before the position, from the time at which that transaction began. Counts are also kept after their transaction has landed.
- After a minute the source is `stopped`, and says what it lacks. It keeps reading, and goes on by itself.
- A wait ends without the changes only on evidence: a later transaction in each partition, a later end, or a partition that has lost records which were sent after the transaction began.
- No topic shows that changes are filtered out ([below](#what-no-reader-can-tell)), so the operator says it, with `filtered = true`. Learning it from a change that was overtaken would not do:
  one lost record would switch the protection off, and a filter before a quiet topic would never be learnt.
- The oldest awaited transaction is never forgotten. If others behind it are, nothing lands until its partition has caught up (`Stall`).

**Tests.** `DebeziumStallsIT`, `CutsTest`. They replace `changesThatNeverComeHoldUpASourceOnceAnHour`, which required the giving up, and `soDoesOneWhosePartitionStallsAsATableIsAdded`, whose case now needs a broker.
All write Debezium's records by hand; no real connector was run.

**Cost.** A source behind a filter used to be a minute late once an hour. Now it stops whenever a change is dropped while a partition is idle, until it is declared `filtered`. So does one that reads
a topic which was created again beside the old topics of the same transactions. A declaration has one more optional field, which an earlier release drops.
Adding a table or a column reads the other topics once more, for up to the last 32,768 transactions. The counts of 65,536 transactions stay in memory.

## More transactions than memory holds
**How it showed.** A tester of that fix found torn reads with no fault at all: 1,500 transactions a second, to a topic of one partition and another of 127. And when a stall of 30 s ended under load,
thousands landed in parts.

**Cause.** The source remembered where only so many transactions lay in each partition, as few as 1,024. Older ones landed with any cut, even one that left out their changes in other partitions,
because those had come in the last second.

**Fix.** The limit is on all partitions together, and what was read first goes first. No cut is made until what has been pushed out has settled, and none that leaves out a transaction of which a part was (`DisplacedRuns`).
Only so many names are kept, so after a stall that held everything, what the partition has caught up with must settle too.

**Tests.** `CutsUnderLoadTest`. Three cases of `CutsTest` now set a small limit, as they relied on the old one to overflow.

**Cost.** What piled up behind a long stall lands a second later. Up to 131,072 more names stay in memory. A source that gets over about 100,000 transactions in every second, counting each once in each of its partitions, lands nothing until that eases.

## Changes that were counted wrongly
**How it showed.** The same tester found three more cases.
- A connector restarted while a partition was stalled, and sent a change again. That was counted for the missing one, and landed alone.
- A table was added while a partition was stalled from which retention had removed every record, however old. A part landed after a minute.
- A connector was down for minutes within a transaction, began it again, and sent the rest. When a table was added later, the source stopped for good. The fix for long stalls had caused this one.

**Cause.** Records were counted, not changes. An empty partition was taken to have lost records up to when the table was added. And `LookBack` went back to the last `BEGIN` of a transaction, not to its first.

**Fix.** Changes with the same `transaction.total_order` count once (`ArrivedChanges`). The position keeps the time of the last record that was read in each partition, and what has expired before the position is no later. The first `BEGIN` counts.

**Tests.** `CutsTest.aChangeThatIsSentAgainDoesNotStandInForOneThatHasStalled`, and in `DebeziumStallsIT` `aStalledPartitionThatHasLostOnlyEarlierRecordsIsAwaited` and `changesThatWereSentBeforeTheirTransactionWasBegunAgainAreFound`.

**Cost.** A Kafka source's position has one more optional field, with a time for each partition. An earlier release drops it, and a partition is then treated as before until it has had another record.

### What is left
A partition that was emptied before the source first read it, or read it again from its beginning, does not say when its records were sent. They may have been those of any transaction that had begun by then,
so a stall in such a one is awaited for a minute only (`DebeziumStallsIT.soIsOneThatWasEmptiedBeforeItWasFirstRead`, expected to fail). `retention.ms` is no bound: records that an operator or `retention.bytes` has removed
leave the same empty partition, and the source would wait for them for ever. Nor does the partition's offset tell how many changes it has had: snapshots and tombstones take offsets that no end counts.
So a change that was removed and one that has stalled leave the same topics, and no reader can both land the first transaction and hold the second.

## A stall at the far end of a long backlog
**How it showed.** The fixes above left this as a known issue. A source that starts, as after a failover or when a table is added, read only the last 32,768 ends. If a partition had stalled at an
earlier transaction, and none of those had a change for it, the stall was missed, and the rest of that transaction landed.

**Cause.** A transaction whose end or counts did not fit in memory was taken to be whole.

**Fix.** Before such transactions land, `Recount` reads their ends again, 32,768 at a time, and counts the changes that were sent at the time of each piece. What seems to lack one is sought in all that has not landed.
If it still lacks one, nothing lands until a partition that is behind it has moved, and then the count goes on from there. The evidence that ends a wait is the same as for recent transactions, but what Kafka
may have removed is not awaited even for a minute: under load there would always be such a transaction. To have the scout itself go in step with the ends would have taken cuts at moments that never were.

**Tests.** In `DebeziumStallsIT`, `aStallIsFoundAtTheFarEndOfALongBacklog`, `soItIsIfTheBacklogIsThatOfATableThatIsAdded`, and one for what must not be awaited. The first replaces a case of `CutsTest`, as it needs a broker.

**Cost.** None if every partition has one of the last 32,768 transactions. Otherwise a longer backlog has its ends read twice more, with the 32,768 before it, and the topics of the quiet partitions once more.
A change that was lost long ago now stops a source as a recent one does, if a partition of its topic has had nothing since.

## What no reader can tell
Take two histories. In one, a transaction has a single change, and then the database is idle. In the other it has two, and the connector stalls after the first. Without
announced ends, the topics are the same in both for as long as the stall lasts, which has no bound. A reader that ever lands the change in the first history does so after some
time, and so splits the transaction in the second if the stall is longer. One that never does loses the last transaction of every idle database, and of every database that is
retired. Waiting for a later transaction is that second reader, and worse: each partition would need one. Refusing such connectors would stop most live sources,
as the topic of transactions is off by default, and SQL Server's connector writes an end there only when the next transaction begins.
So the source lands after a second. `CutsTest` has the case.

The same holds for a change that an end has counted: it may be late, or filtered out. While a partition of its topic is idle, the topics are the same in both histories, and the brokers know nothing of what a producer holds.
Kafka Connect's producer tries for ever. So a reader that is never wrong must wait until it is told which it is. The source does that, and one that is declared `filtered` cannot notice a stall.
Nor can a change that is late be told from one that Kafka has removed, if a partition has lost records that were sent after the transaction began. That wait ends after a minute, or no compacted topic could be read.

## A beginning that was stamped after its change
The tester of that bound found that it was exact. If a transaction's `BEGIN` was stamped a few milliseconds after a change that had landed and expired, adding a table stopped the source for good.
The bound now allows the second by which partitions may differ elsewhere. `DebeziumStallsIT.norAreTheyIfTheirBeginningWasStampedJustAfterThem`.
