# A revoked user still committed (S3, A2)

**Found by** independent tests of clients and of histories (model-run).

**How it showed.** A transaction of over 1 MiB committed five seconds after its user had been dropped. A smaller `DELETE`, or a `COPY` that replaced rows, committed after
`DELETE` or `UPDATE` had been revoked, if `INSERT` stayed.

**Cause.** The check was in `GuardedDatabase.commit`. A load does not pass there, and a `Write` no longer says which statements made it, so any grant to write was accepted.

**Fix.** Each write hands its transaction the rights that it used, and `Transaction` checks those against confirmed users and live grants before any kind of commit:
by the log, as a load, or shared with other writers of a hot row. A rollback to a savepoint forgets those of the statements that it undoes.

**Cost.** A set of needs for each transaction.

**Test.** `RightsAtCommitTest`.
