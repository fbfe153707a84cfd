# A sink's tombstones for its old keys could delete its new rows

**Found by** an independent reading (model-run) of 0.6's manual, which admitted it: K9.

**How it showed.** After a key's type or the format had changed, the old key's tombstone and the new row went to different partitions. A consumer that decodes keys deleted the row if the tombstone came second.

**Cause.** A key's bytes choose its partition, and they hold the schema's id.

**Fix.** With several partitions, the sink stops before it sends anything, and asks for a new topic or a reset. No order is possible: compaction needs the tombstone in the old partition, and later changes need the row in the new one.

**Test.** `AvroIT.aSinkWithSeveralPartitionsTakesKeysOfAnotherTypeOnlyAfterAReset`.

**Cost.** That edit needs an operator. A reset does what 0.6 did, and counts for five minutes if the sink starts again meanwhile.
