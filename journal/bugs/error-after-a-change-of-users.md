# An error hid that a user had been changed (S11)

**Found by** an independent test of clients (model-run).

**How it showed.** The one text `ALTER USER app ROLE admin; GRANT no_such_role TO app` failed with `42704`, which means that nothing was committed, and `app` was an admin.

**Cause.** A change of users is a step of its own. It was refused after `BEGIN`, but not in the implicit transaction of a text or a batch.

**Fix.** A later error of that transaction is `40003`, and says that the earlier changes were made. Refusing such texts would break every script that creates its users in one.

**Cost.** The error's own SQLSTATE is lost; its message stays.

**Test.** `ErrorAfterUserChangeTest`.
