# O6: an interrupted backup left a slot that it never named

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** `backup --files --keep-slots` was stopped and run again. The origin had two slots, and one name had been printed.

**Cause.** Names were printed at the end, and the second run overwrote the only record of the first one's id.

**Fix.** Each name is printed when its slot is made. A run with `--keep-slots` drops the slots of the unfinished backup whose folder it takes over.

**Test.** `SourceBackupIT.aBackupThatIsRunAgainDropsTheSlotsOfOneThatWasKilled`.

**Cost.** None.
