# A Kafka source kept a large value whose change was compacted unread

**How it showed.** It was found by reading, beside [the rows that a new reading lost](bug-source-replay-loses-rows.md). While a source is down, one change sets a
large value and the next leaves it out. Compaction removes the first. The source then stored the second with the value from before both, and said `streaming`.

**Cause.** A value that is left out was taken from the row, whatever offsets had been passed over since that was written.

**Fix.** The log does not say whose record was removed, nor how far compaction has got. So from a [hole](bug-kafka-compaction-tears-transactions.md) that compaction made, up to the
partition's stable end at that time, a change that leaves out a value is unreadable. That stretch lands in one commit, so the position need not tell of it.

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

## What is left
The rule is not applied while a topic is read from its beginning. Nearly every compacted topic has holes then, and all its recent changes that leave out a value would be
refused. Those holes are harmless unless they were made after the row was read. Telling that needs the offset of each row's last record, or a search of the
partition for its key. Neither was built. `KafkaGapsIT.norIsItInATopicsFirstReading` shows the case.

Nor is it applied to records that have expired. After a reset, the old row supplies a value though a lost change may have set it. To refuse would reject the updates of every row
that is older than its topic, at each reset. And one removed record has the changes of all rows rejected, as the log does not say whose it was. `KafkaGapsIT` shows both.

## Two bugs of those repairs
Their tester found both.
- **Each source kept its 16 MiB of scouted records for good,** so 24 sources killed a node of 1 GB. Records that have been read are now dropped, and the limit is 2 MiB. `ScoutedRecordsTest`.
- **A reset of a `compact,delete` topic rejected good updates** once the inserts had expired, or stopped for good. If a topic has lost its beginning, the old row now supplies the value,
  as it does for a topic that only expires. So the open bug with expired records covers such topics too. `KafkaGapsIT.aResetTakesALargeValueFromTheOldRowIfItsRecordHasExpired`.

## Topics that are written in transactions
Open, and found by the same tester. The scout keeps no record of a Kafka transaction, as that may be aborted. So in Connect's exactly-once mode, compaction can still fall into the second by which the
source follows its scout, and it stops. Keeping them until their marker would mend it; that was not tried. The check on holes stays, as without it a stale value is stored silently.
`ScoutedRecordsTest.thoseOfACommittedTransactionAreKeptToo`.

The same happened at 3 MB a second without transactions, as 2 MiB then hold less than the source's delay (`aSecondOfABusyTopicIsKept`). One limit for all sources of a node would mend that; it was not tried.

**Why the check is not undone.** It causes these two stops and the needless rejects above, which builds before it do not have. But each needs a record that was compacted unread, and in just that case
those builds may store a value that the origin never had together with the rest of its row, and call it fresh. A stop is the lesser harm.
