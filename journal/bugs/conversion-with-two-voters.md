# O2: a conversion waited for ever for a lost disk

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** Three old nodes were stopped seconds apart, and one of the last two lost its disk. The other two waited "for most of the voters".

**Cause.** The first node had lost its vote, so the last log had two voters, and a majority took both.

**Fix.** When all nodes answer, an attempt on such a log takes a former voter with a sound log as its third. Each of the two has every committed entry, and any two of the three include one of them,
so the fence still stops the old cluster. Where there is no third, as in a cluster of two, the log names the way out.

**Test.** `HeadcountTest.butItStandsInForOneOfTheLastTwoThatHasLostItsDisk`.

**Cost.** None.
