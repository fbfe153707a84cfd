# A patch that is too much for an epoch (M1, V3, V15)

## How it showed
A patch of one row met 2.5M partners, or moved three million ranks, and killed nodes each time that it resumed. Beside an unrelated write, such a
patch was rolled back and the write was blamed.

## The cause
An epoch without writes had no limit, and one with writes charged them for the migration's piece.

## The fix
Every epoch has the limit. When a migration's stores pass it, `PieceLimit` cuts its pieces to an eighth, or takes them out of the epochs of writes. If a
patch passes it again, `BulkFallback` plans the same change without shortcuts, and `Step.Replan` puts that plan in the place of the old one. The
migration keeps its number. The step ends the generation, so no checkpoint of the old plan's work can count for the new.
`BuildPace` also keeps a piece from growing into the limit.

By then it is too late to refuse, so a change with a budget is looked at beforehand. If a patched store is joined to a key, or ranks a partition,
with as many rows as an epoch may change, the plan without shortcuts is judged and carried out instead. A key that is too rare for the samples
is found by the scan that [counts the join's keys](large-keys-pass-the-disk-limit.md), if the patch changes a row of it.

## Tests
`OverrunTest`: `aPatchThatIsTooMuch...`, `aPieceIsNotCharged...` and `aPatchThatIsExpected...`; `CostModelTest.aPatchMayMove...`; `LargeKeysTest.aPatchedRowIsKnown...`.

## Cost
Each overrun costs a generation, and a new plan starts from nothing. The journal has only a migration's window and share, so the new plan is
not judged against its budget again: it could only be abandoned. That is left for keys that neither a sample nor a scan showed, for rows whose partners multiply
down a chain of joins, and for writes that come after admission. To judge every patch by its cost in bulk would refuse patches that fit. With a budget, a patch that would not have
touched the large key is built in bulk too, or refused. `Replan` needs feature level 2; before that such a migration is rolled back, and told to use `--full-refresh`.
