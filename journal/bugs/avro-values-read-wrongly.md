# Four kinds of Avro value were read wrongly

**Found by** an independent test (model-run) of 0.6: C7, C14 and two leads.

| How it showed | Cause | Fix |
|---|---|---|
| Through Debezium, an update replaced a large `BIGINT[]` with 28 numbers | The placeholder was known only as ints, which Jackson holds unequal to longs | It is known as longs too |
| 12.34 landed as 1234, with `"scale": "2"` | A scale that was no integer counted as 0 | Only an absent one does. Digits are read, and anything else makes the record unreadable |
| After `int` had become `double`, 5.0 stopped the source at an `integer` column | Its text has a point | A whole float is read as that integer |
| A true `__deleted` stopped an `upsert` source whose values lack the key | Only the value was asked for the key | The record's key names the row |

**Tests.** `AvroRecordsTest`: `debeziumsPlaceholderMayBeAnArrayOfLongs`, `aValueThatIsMarkedAsDeletedMayLeaveOutItsKey`, and two rows of `aValueIsReadAsItsSchemaSays`.

**Cost.** None.
