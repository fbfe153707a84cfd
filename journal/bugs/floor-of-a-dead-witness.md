# D11: four whole nodes of five never elected

**How it showed.** After a power cut, the former leader told two nodes of an entry that only it had, and died. They then voted only for a log with that entry.

**Cause.** `Survey` keeps a node's last report, and the floor was the highest of all reports.

**Fix.** Any witnesses that suffice give a true floor. So `Member` also works one out from the nodes that still answer, and takes the lower.
That is the floor that `status` works out too. A node never concludes in this way that it is the only voter.

**Test.** `SuspectDiskTest.fourOfFiveElectThoughTheFifthToldOfALaterEntryBeforeItDied`. **Cost.** None.
