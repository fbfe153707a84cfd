# A Debezium update of the key deleted another row

The tester of [the fix that moves such a row](kafka-misreads-records.md) found this. No release had it.

**How it showed.** The origin's key was `id`, and the table's `seat`. An `UPDATE` that swapped two seats lost one row, and `SET seat = seat + 1` left one of five.
A row was also lost if it took a seat that another had left, and its partition was read first.

**Cause.** A move deleted whatever row had the old key by then.

**Fix.** It deletes only a row that is proved to be its own: the table has the columns of the record's key, and the row equals `before` in those and in all else that `before` has.
Equal rows alone prove nothing: in a table of just `seat`, a swap looks like one row that goes there and back.
The zeros with which Debezium fills a `before` that is not whole need no rule of their own any more, as the row that they name has another `id`.

**Tests.** `KafkaSourceIT`: `aMoveSparesTheRowThatHasTakenItsOldKey` and `norDoesItDeleteARowThatTheTableCannotTellFromItsOwn`.
The earlier test of moves had records without such a key, and so demanded deletions that nothing proves. Its records now have one.

**Cost.** A move reads the old row. Fewer updates move their row.

## What is left
The old row stays, as in earlier releases, if the record has no key or a bare one, the table lacks a column of that key, or `before` is not whole. `aRowMovesThoughItsOriginHasNoKey` shows it.
It also stays if `before` differs from the row here, as a tester found: the origin has added a column with a default since it sent the row, or the row's last change was rejected.
To tell such rows apart, the source would have to store the origin's key with each, and an origin may have none.

Also as before, Kafka keeps no order between the records of two rows that have the table's key in turn, so a late one can overwrite or delete the newer row.
And an update that does not find its own row takes the large values that it leaves out from the row under its new key.
