# Errors told a user of relations that it may not see (K53)

**Found by** a review of the documents' known limits (model-run).

**How it showed.** A user without a grant could tell `42P01` from `42501`, and so which tables exist. Errors such as `42703` and `42804` gave away their columns and types.

**Cause.** A statement was bound against the whole catalog first, and authorized afterwards.

**Fix.** For a user without the role `read`, a statement is bound against the part of the catalog that it may see. At first that was only done again after a failure. But then a name was refused if a hidden
one came before it on the search path, and an independent test (model-run) found that an unused `WITH` over a hidden table succeeded (P2-7). Both showed what exists.

The report's other half: clients behind one proxy shared the limit on an address's failed logins. It now spares those who have logged in from there, and is applied after the exchange, so that it does not tell who has.

**Cost.** For such a user a misspelt table gives `42501`. To revoke a user's last privilege on a table turns its bare name
to the next schema's, as a drop would. A throttled address still costs a check of the password.

**What is left.** Behind a proxy, one client can delay a user's first login at a node, and the logins of a user whose name it tries. Nothing tells such clients apart.

**Tests.** `HiddenRelationsTest`, `LoginThrottleTest`.
