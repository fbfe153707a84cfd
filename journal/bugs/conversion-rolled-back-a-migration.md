# A conversion rolled back a migration for a view that it did not edit (N-O6)

**Found by** an independent test of operations (model-run).

**How it showed.** An edit of `lanes` was filling while `each_unit`, over another table, divided by zero. After the conversion from `3e0d3305` the migration was rolled back:
"each_unit fails on the row".

**Cause.** A conversion sets all views aside as one group, and a migration that edits one of a group builds them all. Their checks then counted as its own.

**Fix.** `Migration.obstacle` leaves out a view if it and all above it are unedited and keep their normal forms. Such a view fails on read, as it did before.
A view below an edit is still judged, even if it was failing already.

**Test.** `ImportedViewsTest`.

**Cost.** None. Only the coordinator decides this, so no format or protocol changes.

A converted hold was also rolled back for a row that had come while it was held. [That is fixed too](conversion-starts-migrations-over.md).
