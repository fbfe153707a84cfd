# A sink that had been reset stopped when it was renamed

**Found by** an independent test of sinks (model-run), as a lead.

**How it showed.** After `reset-sink` and then a new name in `shunt.toml`, the sink stopped, as its topic "belonged to" its old name.

**Cause.** A renamed sink knows its topic's note by a digest, of which the time of its last reset is a part. The ledger gave every declared sink the time 0.

**Fix.** A sink whose declaration equals one from before the edit keeps that one's time. It costs nothing.

**Test.** `SinkTopicIT.aSinkThatWasResetKeepsItsTopicUnderANewName`.
