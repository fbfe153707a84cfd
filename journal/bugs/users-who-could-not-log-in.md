# Some users could be created, and could not log in (S13, S14)

**Found by** an independent test of clients (model-run).

**How it showed.** libpq's login failed with a password that has a soft hyphen or U+FE0F. No `shunt` command could log in as `deploy@example.com`.

**Cause.** The node prepared passwords by NFKC, and clients by SASLprep. `ClusterUrl` forbade `@` in a name, did not decode it, and pasted `PGUSER` into a URL.

**Fix.** The node uses the SASLprep library that the JDBC driver has, and like libpq takes the raw text if that refuses it. Names in URLs are encoded and decoded.

**Cost.** A password of that kind that an earlier release stored, and which worked only in the console, must be set again.

**Tests.** `ScramVerifierTest`, `UserNamesTest`.
