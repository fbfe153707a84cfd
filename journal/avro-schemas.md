# Telling a field that has gone from one that is yet to come

**The problem.** An Avro record that lacks a followed field is from before the field, or from after it was removed or renamed. The first takes the column's default, and the second must stop the source.
[Six bugs](bugs/avro-fields-that-leave-or-change.md) came of judging each record alone.

| Option | Why not, or why |
|---|---|
| Avro's resolving reader, with the table as the reader's schema | A nullable column has a default, so a removed field resolves to NULL, which is the bug. Its readers also have no limits for one datum |
| The order of the records | Partitions and old producers mix them, so it would stop at every rolling deployment |
| All versions of the subject | It needs no state. But it needs a right that a reader of records may lack, fails with a subject for each kind of event, and stops for good at versions that no record has |
| **The ids of the schemas that have landed, in the position** | Chosen. Only what the topic holds counts, in any order, and a reset forgets what has expired |

Two schemas are compared by Avro's rules: aliases, defaults, and the library's test of compatibility. The subject's latest version is asked for too, if it may be: it excuses a field that no record has yet,
and stands in for the ids that 0.6 did not note.

**`string` to `bytes`** stops the source, though Avro reads the one as the other. Bytes land in Base64, and rows of either kind may have landed before the other is seen.

**What it assumes.** A registry gives a later schema a higher id. One that was first registered for another topic may pass for older than it is.

None of the other options was built, so there are no numbers.
