# Under an Arabic or Persian locale, a restart lost the cluster (N-O5), and the C locale garbled names (U8)

**Found by** two independent tests of the operator's tools (model-run).

**How it showed.** With `LANG=ar_EG.UTF-8`, nodes whose log had been trimmed called it damaged at their next start, and no text backup could be restored.
Under the C locale, `größe.sql` and `grüße.sql` were stored under one path, and `export` failed.

**Cause.** Java formats numbers in the locale's digits, so snapshots and a backup's files got names that Shunt did not then look for. It also decodes
names of files by the locale.

**Fix.** `Main` sets the root locale, and on Linux the launcher sets `C.UTF-8`. Snapshots, identities and backups that `b213ac10` wrote in other digits are read.

**Test.** `LocalesIT`, and a case of `NodeFolderTest`.

**Cost.** A graph's files must be named in UTF-8. Nodes that ran under such a locale name their cluster in its digits, so they must all be upgraded at once.

**Left.** A log that `b213ac10` has already moved to `log/damaged` is not moved back. A folder of an earlier release with such digits is refused, unchanged.
