# Without schemas in the records, a zero date landed as its column's default

**Found by** an independent test (model-run) of 0.6: C9. 0.5 has it too.

**How it showed.** `0000-00-00` was `2000-01-01` here, and `fresh` until the next comparison.

**Cause.** A date was a suspect only if it equalled the default in the record's schema.

**Fix.** Without a schema, every date is one.

**Test.** `LostValuesTest`.

**Cost.** Without schemas, each change of a table with a date waits until the source has read it in MySQL's log, as one with a NULL date does.
