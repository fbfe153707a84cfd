# `import` took a field named `key` for the topic's key, and dropped some defaults

**Found by** an independent test (model-run) of 0.6: C12 and C13.

**How it showed.** Two records of two keys became one row. Older records had NULL for a date whose default was in Debezium's encoding.

**Cause.** The column for a bare key was left out if the value had a field of its name. A default was written as its bare number, and left out when that did not parse.

**Fix.** The key's column gets a free name. A default is decoded by the code that decodes records, `ConnectValues`, and a comment names one that still does not fit.

**Tests.** `AvroImportTest`: `aFieldNamedKeyIsNotTakenForTheRecordsKey`, `aDefaultThatIsLostIsNamed`, and two rows of `aFieldBecomesAColumn`.

**Cost.** Where the field is the key, the table has it twice.
