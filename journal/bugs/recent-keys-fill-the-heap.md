# D4: small writes to many tables filled the ledger's heap

**Found by** an independent test of storage (model-run).

**How it showed.** A node of 640 MB died after 32,000 transactions over 32 tables, and again at each start.

**Cause.** `RecentKeys` limited writes and hashes, but not the bounds that each write has for each of its tables.

**Fix.** It merges the oldest writes once there are 131,072 bounds, and joins merged ones beyond 16,384. Replicas must find the same conflicts, so the limits are constants, and hold from feature level 5 on.
A node that dies in the replay of an older log needs one start with more `--memory`.

**Test.** `RecentKeysTest`.

**Cost.** With 32 tables in each write, keys are known exactly for the last 4,096 writes, and not 32,768. An older read conflicts with any write within its bounds.
