# A heavy write held up all views and writers for over 10 s before its view was set aside

**How it showed.** In the scenario `heavy` of the [promise check](promise-audit.md), item (t), two to four generations were abandoned for one `INSERT`.
Each took 2.4 to 5.4 s on cores of its own, and nothing was published meanwhile.

**Causes.**
- A join made the pairs of a hot key one by one until they passed the limit, though it could have multiplied two numbers.
- The parts of a failed epoch began at the checkpoint, so up to 5 s of innocent writes were replayed a transaction at a time.
- Beside a migration, the first failure only shrank its pieces, and later parts had pieces again.

**Fix.** `KeyDelta` counts the pairs of a key with many changes beforehand, and fails at once if they are certain to pass the limit. One key may have
24 million, however many cores the node has. `Splits` divides only the epoch that failed, what was published is replayed whole, and no migration works
inside a split. The number of generations is two, or three if a migration alters the store, but each is short.

**Tests.** `NodeLimitTest.aKeyWithTooManyPairsIsStoppedBeforeTheyAreMade` and the case after it, and `SplitsTest`.
With the same seed, the longest lag in `heavy` fell from 13.3 s to 3.9 s, and every promise held. Both were single runs on five cores of a busy machine.

**Cost.** The partners of a key with 32 or more changes are gone through once more. On a large node, a write with over 24 million pairs of one key now
sets its view aside, where it held up all views until it was done.

**Still open.** Work that cannot be counted beforehand, such as one row with millions of partners, still runs up to the limit twice.

K6's remainder is open too: many views that each stay within their own allowance of time. A limit on their sum would be reached when only some of them
have run, so it could blame only those. Each such failure costs the limit again, and together they take longer than the transaction would have.
The fix is to compute a small transaction in slices with other writes between them, as for a large load.
