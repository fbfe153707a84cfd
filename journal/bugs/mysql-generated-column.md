# I13: MySQL's `MODIFY` changed a followed, generated column unnoticed

**Found by** an independent test of sources (model-run), at `b213ac10`.

**How it showed.** `total` was `price * 1000`. The origin narrowed `price`, which was not followed, and `total` kept its old values here.

**Cause.** Only the column that a clause names was marked as altered.

**Fix.** `MySqlFacts` notes the generated columns of the snapshot's `CREATE TABLE`, and follows their renamings. Any `MODIFY` or `CHANGE` marks them all.

**Test.** `DebeziumOrderIT.mysqlsModifyOfAnyColumnStopsASourceThatFollowsAGeneratedOne`.

**Cost.** A position of `b213ac10` does not say which columns are generated. Until it is reset, such a source stops at any `MODIFY` or `CHANGE` of a followed table.
