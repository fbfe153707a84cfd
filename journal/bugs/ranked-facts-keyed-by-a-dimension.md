# Small writes set views aside, as ranked facts were keyed by one of their dimensions (S1)

**Who found it.** An independent test (model-run).

**How it showed.** 2M deduplicated samples at 11 stations were joined to their stations, and to assays by their own key. A top 10 by station lay below.
Ten transactions a second, of 50 assays each, set a dozen views aside within 3 s. Release 0.5 kept them fresh.

**Cause.** Ranked facts go into an index before they look anything up. Since `f88da012` that was keyed by the first foreign key by which some window spreads them, here the station.
Referrers lead from a looked-up row to the key that spreads the facts. So a changed assay led to its station, and all of that station's facts were read and looked up twice.

**Fix.** Ranked facts move to a foreign key only if all their lookups go by it, as a table's rows always did. They then have no referrers, and a changed station does touch all its facts.
That also ends the same fault for a key that is mostly NULL, and the choice of "the first" among several.

**The way back.** A live index no longer counts as a precedent where other keys are looked up. So `shunt rebuild` of the joining view builds it by the facts' own key, while all views stay fresh.
On a folder of 0.6 with 30,000 samples, the heaviest key went from 2,728 rows to 1. We had expected `apply --full-refresh` to do the same. It builds the new index, but live groups below go on being fed from the old one.

**Test.** `SkewedKeysTest` draws graphs from eight kinds of facts, a busy and a rare lookup, and a window by the busy key, half of them through an edit. Nine facts in ten share one key.
No write may read a twelfth of the facts. 200 seeds passed.

**Cost.** Such facts again need demand, a copy and referrers for the busy key too, as in 0.5.

**Left.** Facts with only one foreign key still move for a window that keeps few of the joined rows. That can fill shards unevenly, but no write reads more for it.
