# T5, C5, C18: after a new key or envelope, a tombstone deleted another row

**Found by** an independent test (model-run).

**How it showed.** The table's key went from `id` to `seat`, or the envelope from `none` to `upsert`. The tombstone of id 1 then deleted the row with seat 1, and the source streamed.

**Cause.** The position says whether any record had another key than its row's. That had been judged under the old key, or not at all, and was carried over.

**Fix.** Neither edit is [proven](../edits-of-a-followed-table.md), so the topic is read again, which judges each key anew.

**Tests.** In `EditedTopicIT`: `afterANewKeyATombstoneDeletesNoOtherRow`, `norDoesOneAfterANewEnvelope`.

**Cost.** The source's tables wait for that reading. The edit is refused if the topic has lost its oldest records.
