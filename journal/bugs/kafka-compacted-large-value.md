# A Kafka source kept a large value whose change was compacted unread

**How it showed.** It was found by reading, beside [the rows that a new reading lost](source-replay-loses-rows.md). While a source is down, one change sets a
large value and the next leaves it out. Compaction removes the first. The source then stored the second with the value from before both, and said `streaming`.

**Cause.** A value that is left out was taken from the row, whatever offsets had been passed over since that was written.

**Fix.** The log does not say whose record was removed, nor how far compaction has got. So from a [hole](kafka-compaction-tears-transactions.md) that compaction made, up to the
partition's stable end at that time, a change that leaves out a value is unreadable, unless [a search](#a-reading-from-the-beginning) clears it. That stretch lands in one commit, so the position need not tell of it.

**Test.** `KafkaGapsIT.aLargeValueIsNotTakenFromARowThatMissedAChangeToCompaction`.

**Cost.** A source that falls behind compaction rejects such changes, or stops at the first, though most would have been right. After 500 such rejects it
rejects every change of the table that leaves out a value. A reset ends that only once the origin has sent those rows whole.

## What a tester of the fix found
| How it showed | Cause | Fix |
|---|---|---|
| A source that kept up stopped | It reads a second behind its scout, and compaction fell into that second | The newest 2 MiB that the scout has read of such topics are kept, and fill the hole (`ScoutedRecords`) |
| The old value stayed, after a crash just as the source began to stream | That the topic had been read to its end was committed up to 5 s later | It is committed before the source says `streaming` |
| The old value stayed, when a topic with `compact,delete` was read again | Such a table is not emptied, so its old row supplied the value | The record is unreadable, as with `compact` |

`KafkaGapsIT` has each. They cost that memory, and the rejects.

## Two bugs of those repairs
Their tester found both.
- **Each source kept its 16 MiB of scouted records for good,** so 24 sources killed a node of 1 GB. Records that have been read are now dropped, and the limit is 2 MiB. `ScoutedRecordsTest`.
- **A reset of a `compact,delete` topic rejected good updates** once the inserts had expired, or stopped for good. If a topic has lost its beginning, the old row now supplies the value,
  as it does for a topic that only expires. So [the bug with expired records](#a-reset-over-lost-records) covered such topics too. `KafkaGapsIT.aResetTakesALargeValueFromTheOldRowIfItsRecordHasExpired`.

## Topics that are busy, or written in transactions
**How it showed.** The same tester had a source that kept up stop, with no fault: in Connect's exactly-once mode, and at 3 MB a second.

**Cause.** The scout kept no record of a Kafka transaction, as that may be aborted, and 2 MiB hold less than a busy source's delay.

**Fix.** Such records are kept, and count once their marker commits them. Offsets that the scout knows as markers or aborted records are no hole. Beyond their 2 MiB, the sources of a node
share a sixteenth of its heap, and each leaves as much free as it takes.

**Tests.** `ScoutedRecordsTest`, `KafkaGapsIT.norIsItIfItWasWrittenInKafkasTransactions` and `norIsItIfMegabytesHaveComeSince`. The tester's two cases now land every row.

**Cost.** That memory. A source whose delay holds more than its share, 15 MB with `--memory 1g`, can still miss a record.

**A bug of that fix.** Its review found that a source that was behind now held its whole share, and that the test which forbade that had been replaced by a looser one. A source that outgrows its share
now falls back to 2 MiB until its consumer moves on. `ScoutedRecordsTest.aSourceThatIsBehindKeepsLittle` has its old load and limit again, but on the budget of `--memory 1g`.
An independent review (model-run) found that this is still **a weaker bound** than the old one: a node of over about 1.3 GB keeps all its 20 MB, and a slow source refills its share. The bound on the whole node takes its place.
`itKeepsASecondOfABusyTopicAgainOnceItReadsOn` shows the way back. The cost: after a burst beyond its share, a source can miss all but 2 MiB of it to compaction, and not only the excess.

## A reading from the beginning
**How it showed.** By reading. A row is read, two changes of it are compacted, and the second is read. The rule was not applied there, as nearly every compacted topic has holes, and all its recent changes would have been refused.
A tester also had 600 good changes rejected for one removed record.

**Fix.** Kafka compacts from the oldest segment on, and removes all earlier records of a key. So while one of those is still in the log, no later one has been removed. `KeySearch` fetches the partition
again to see that, for 250,000 records at once, and the change is rejected only if there is none. The rule now holds in every reading. One that is resumed takes all that it has passed to have had holes.
Each broker compacts its own log, so the run begins again if the leader has changed since the holes were found.

**Tests.** `KafkaGapsIT.norIsItInATopicsFirstReading`, `aChangeThatCompactionHasNotReachedKeepsItsLargeValue` and `soItDoesInAFirstReadingAndAfterAReset`.

**Cost.** Behind a hole, a change that leaves out a value costs a fetch of its partition, during which the source lands nothing. The rest of a first reading is then one commit.
The search relies on the order in which Apache Kafka compacts.

## A reset over lost records
**How it showed.** A tester of the connectors let a change expire unread. The source stopped, and after the reset that it advises, the old row supplied the value.

**Cause.** A reset forgot the position, so it could not tell lost records from those that had expired after they were read.

**Fix.** The source's record keeps that position until it has a new one. If a partition now begins beyond it, or the topic is another of the same name, no old row supplies a value. Those that
the reading does not write are marked stale, and stay so through further resets. A hole beyond that position counts as it would have without the reset.

**Tests.** `KafkaGapsIT.norIsItAfterAResetOverRecordsThatHaveExpired`, and four more with a reset.

**Cost.** After such a loss, changes that leave out a value are rejected for each row that is older than the topic, until the origin sends it whole. With 500 such rows, all are, until the next reset after that.
The marks are written with every commit. `SourceRecord` and `StaleRows` each have a new field, which older releases skip; a reset that one of those makes keeps no position.

## What is left
**Compacted changes of other rows are rejected.** No reader can avoid that. Row 1 is read. Then comes a change that is removed, a whole row 2, and a change of row 1 that leaves out its value.
The log that is left is the same whether the removed change was of row 2 or set that value. `KafkaGapsIT.aRowThatCompactionTookNothingFromKeepsItsLargeValue`.
After 500 such rows all are taken to be stale, as the marks are written with every commit. A mark in the row itself would end that; it was not tried.

**Rows for which the source had no position** supply values after a reset. Nothing says how old they are, and to refuse would reject the updates of every table that is loaded first and follows its topic from then on.
`KafkaGapsIT.norIsItIfTheRowWasWrittenBeforeTheSourceHadAPosition`.
