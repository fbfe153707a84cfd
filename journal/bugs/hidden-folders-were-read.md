# An editor's hidden folder brought back a deleted view (R1)

**Found by** an independent test with files as people save them (model-run).

**How it showed.** `.history/old_20240305101500.sql` was planned as part of the graph. By reading, a link to a missing file dropped its views in silence.

**Cause.** `GraphFolder` passed over only the `._` files of macOS, and all that was no regular file.

**Fix.** It skips every name that begins with a dot, below the folder that was given. A link that leads nowhere is an error whatever its name, as it may have led to a folder.
`export` puts `_` before such a name in a live path, or the next apply would drop what it defines. The benchmark now reads through `GraphFolder`, and the referee skips the same names.

**Test.** `HiddenFilesTest`. **Cost.** Definitions that were kept in a hidden folder on purpose must move.
