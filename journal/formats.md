# Four format numbers, and a test that notices a changed shape

*The strictness described here has since given way to [feature levels](feature-levels.md).*

Records are written by reflection, so renaming a field changes a format and nothing says so. There were three separate
numbers, and the folder's had stayed at 1 while the ledger's records and the tables' layout changed under it.

A hash of the shapes, used as the version, would need no upkeep. But an error could not then say which side is older, and
a review would not show what changed. So `FormatsTest` keeps the shapes as text, a line for each type, and its update flag
refuses to rewrite a file unless the number was raised. We checked that with one more field in a record.

Disk and wire are apart because their upgrades differ: a restart of all nodes, against a backup and restore. The test is
strict, so even a new SQL function raises the disk's number, though the new release could read the old folder. Reading
older formats is not built. The test also does not see hand-written layouts other than keys and rows.

What went wrong:
- The greeting between nodes first grew by four bytes. The tests' relay finds the caller at a fixed offset, so its cuts
  stopped cutting, and a test of silent peers failed. The two numbers now share the four bytes that one had.
- The release's start-up cache was named after its folder, with `%` for each slash. The JVM reads `%t` as the time, so under
  `/tmp` no cache was ever made. `ReleaseIT` found it.
