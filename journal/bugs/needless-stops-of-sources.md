# N-S3 to N-S6: new checks stopped sources that had been right

**Found by** an independent test of sources (model-run), before those checks were released.

| | How it showed | Cause | Fix |
|---|---|---|---|
| N-S3 | With `follows = "topic"` and four partitions, an update of the key of a row with a NULL array stopped the source, which asked for the replica identity that it had | Only the old key's deletion tells whether [that null](debezium-large-arrays.md) is one, and it lies in another partition | Whichever of the two comes second is judged. The position remembers the new keys of deleted rows that had a value which Debezium did not send |
| N-S4 | The origin added `x` and renamed it to `w`. Adding `w` here stopped the source | [The time of adding](debezium-lacking-fields.md) did not follow a renaming | The rows are compared with the origin's instead |
| N-S5 | A `CHAR(32)` key of lower-case hex stopped a source with a `UUID` key | [A text key](text-keys-become-one.md) had to have dashes | In `CHAR(32)` no row can have them, so lower-case hex is the one spelling there. A `bpchar` without a width counts as `TEXT` |
| N-S6 | Through Debezium, setting a `BIT(1)` to NULL stopped the source | A null for any bit string was doubted | Not for one of at most 64 bits, which PostgreSQL never stores out of line |

N-S7, an owner that was changed back, is [with I6](debezium-table-renamed-and-back.md).

**Tests.** `TopicHistoryIT`; `DebeziumCatalogIT.aBitCanBeSetToNull`; `alsoIfItWasRenamedAfterThat`; the UUIDs of `InexactValuesTest.aKeyThatCouldBecomeAnothersStopsTheSource`.

**Cost.** Hex without dashes in a `TEXT` or `VARCHAR` key, or in MySQL, is still unreadable for a `UUID` key.
