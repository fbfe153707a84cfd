# Two faults of adding a column to a source's table

An independent test (model-run) found both.

**Q2. The source stopped if its topic had ever expired a record.** That is any topic of events after its first week. The stop was meant to keep a NULL from passing for a value.
But a source that follows only its topics promises only their records, and the one way on, a reset, gave the same NULLs after 50 s without ingest.
Now the fill, and the reading after a swap, leave such rows as they are, and the plan says so. With a `connector` the rows are compared with the origin's first.

The old stop also hid a second case: a reading from what is left of a topic would pass over records that had expired unread. That now has a check of its own.
Rows of an earlier release still stop the source, as all their columns are in doubt.

**J2. A refusal named a limit that was refused too.** The fill's cost was added only to a change that had been admitted without it: 1537kB was named, and then 4103kB; 14 s, and then 90 s.
The fill is now priced first, and every judgement counts it, also those that look for a larger share or more nodes.

The tests are in `KafkaSourceIT`, `DebeziumOriginIT` and `SourceFillIT`.
