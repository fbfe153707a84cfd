# Queries went on for clients that had hung up or stopped reading (S10, A5, S9)

**Found by** independent tests of clients and of histories (model-run).

**How it showed.** A long query with 4 kB of a pipeline behind it kept a core after its client had closed. A query whose client read nothing kept its memory
through a timeout and a cancel, and others got `53200`.

**Cause.** The node looked for the end of the stream only 4,096 bytes ahead. And a cancel does not reach a thread that is blocked in a write.

**Fix.** Where the end is out of sight, `HangUpDetector` sends a `ParameterStatus` twice: a closed socket answers the first with a reset, which fails the second.
A connection whose write makes no progress is closed after 3 s if its statement is cancelled or has timed out, and otherwise after ten minutes.

**Cost.** A client with over 32 KiB sent ahead gets two small messages, and waits 20 ms, each 400 ms while it commits.

**Test.** `GoneClientsTest`.
