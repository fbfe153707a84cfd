# W2: a statement failed, but was committed

**How it showed.** `INSERT ... RETURNING` of a wide row gave `57014` or `53200`, and the row was there. `INSERT ...; FLUSH` could do the same.

**Cause.** A statement that is its own transaction commits before its rows are sent, so that it can be run again after a conflict. Sending
looked for a cancel, and took memory.

**Fix.** The room for the widest row is taken before the commit, and the rows are then sent unsupervised. Any other error between a commit and
the end of the statement that made it becomes `40003`, with a message which says that the transaction was committed.

**Test.** `ErrorAfterCommitTest`.

**Cost.** That room is held during the commit. A `FLUSH` that commits earlier writes and is then cancelled gives `40003`, and not `57014`.
