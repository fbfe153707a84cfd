# D9: one link that kept resetting stopped all views

**How it showed.** Connections between two followers were reset whenever they carried a large packet. For over a minute no write appeared, and
209 generations were abandoned. A healthy view was then blamed for it, which is the same bug as K7 and M13.

**Cause.** The link connected again at once, so neither end called the other silent, and every generation was put on both.

**Fix.** `UnsteadyLinks` reports a peer as unreachable after four breaks in 8 s: for 10 s, then 20, then 40. The coordinator then leaves one
of the two out, as for a link that is cut, and the cluster is not `healthy`. Breaks of a peer that is down do not count.

**Test.** `ResettingLinkTest`.

**Cost.** A node stays out for up to 40 s after its link is mended. While it is not, each new try costs a few generations.
