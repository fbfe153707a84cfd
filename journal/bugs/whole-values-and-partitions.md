# Quadratic work, and partitions that were held whole (V1, H2, M2, K3)

## How it showed
One text of 30,000 words under `string_to_table` killed a node in every replay. So did a median over 700,000 rows on a small node, and
one new row in a ranking of five million.

## The cause
A set-returning function is stored as one row with a count. Each copy was decoded anew, split again, and checked for failure again. A median
unpacked all pages of its group, and a ranking listed its partition twice.

## The fix
- An entry is decoded once for its copies. `LastResult` keeps the array, or the failure, of the row before. The stored form is the same.
- Percentiles, `mode` and ordered aggregates sweep their pages, and hold only the arguments.
- `RankingDifference` lists only the rows between the first and the last changed entry. The rest move together, or not at all.
- What is still held is [counted](one-limit.md). A ranking in which every write moves millions of rows is set aside, and fails alone when
  its rebuild meets such a write.

## Tests
`NodeLimitTest`: `theElementsOfOneValue...`, `aMedianHolds...` and `aRankingHolds...`.

## Cost
None in format. A median still reads its whole group for each epoch that changes it.
