# H15: one long password held up all logins to the console

**How it showed.** A login with 256 kB of combining marks took 16 s, and every other login and scrape waited behind it.

**Cause.** `ScramVerifier` normalised a password of any length, which takes quadratic time.

**Fix.** A password has at most 1,024 characters. A longer one cannot be set, and matches nothing.

**Test.** `ConsoleSessionsTest.aLongPasswordIsRefusedBeforeItIsNormalised`.

**Cost.** A longer password that was set earlier still works for SQL, where the client does the hashing, but not at the console.
