# An Avro field that left its schema, was renamed or became bytes landed wrong in silence

**Found by** an independent test (model-run) of 0.6: C6, C15, X2, N8, N8b and K5.

**How it showed.** With the source `streaming`: a renamed field was NULL in newer records if the table had its old name and there was no alias, and in older records if the table had its new name.
A key that went from `string` to `bytes` doubled its rows. Under a union of event types no alias or encoding was seen. The other way round, a table that `import` had just written stopped its source, if the latest schema had no record yet.

**Cause.** Each record was judged alone, by JSON's rule that any record may lack a field. A union at the top had one description, without fields.

**Fix.** The position holds the ids of the schemas whose records have landed, and each new one is compared with those ([the decision](../avro-schemas.md)). A datum gets the description of the branch that it took.
A column is excused if the subject's latest schema has its field.

**Tests.** `AvroRecordsTest`: `schemasThatGiveAColumnTwoMeaningsStopTheSource`, in both orders and across a restart, and the four after it. `AvroIT` stops at a removed field.

**Cost.** A removed field stops a source that used to go on, until its column is dropped or local. Each run fetches every schema that its topic has had once, and the subject's latest for a schema that lacks a column.

**Left.** A table with the new name of a field that has a default and no alias is NULL in older records. Avro's own readers give the default there too.
