# H1: one `apply` without a token stopped the cluster for good

**How it showed.** `CALL shunt.apply(...)` without `token` was logged. Every coordinator after that exited at once, also after a restart.

**Cause.** Nothing checked a request. The null went into the log, and was used on the event loop in every review.

**Fix.** `Requests.read` refuses any procedure's request in which something is missing, at any depth, with `22023` and the field's path.
Budgets out of range, an empty token and the prefix of the cluster's own rebuilds are refused too. A logged `Submission` that lacks its
token or author gets an empty one as it is read, so such a log starts. Steps that queue or begin a migration are checked against the
feature level whole, and not only their plan. Each piece of a write is checked alone, so one that is too new fails with `0A000` and does
not take its batch with it. The bytes of rows are still not walked.

**Test.** `BadRequestsTest`, `WriteIntakeTest`, and `LedgerTest.aMigrationThatWasLoggedWithoutATokenOrAnAuthorCanBeApplied`.

**Cost.** A hand-written `apply` must name its `author` on a cluster without logins. No format changes.
