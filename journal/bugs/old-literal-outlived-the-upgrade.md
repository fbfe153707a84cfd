# After an upgrade, a view kept the old meaning of a literal (O4-1)

**Found by** an independent test of operators' tools (model-run), in eight of nine rolling upgrades from `b213ac10`.

**How it showed.** A view with `WHERE at < '2024-03-05T14'` said `fresh`, and differed from its own query for good. `rebuild` gave the same rows, and `verify` called them right.

**Cause.** At level 5 the live text is [planned again](../mending-a-function.md). But `GraphReader` remembers what it has bound, and had done so at level 4, so nothing seemed to have changed. `UpgradeIT` raises the level before anything is bound.

**Fix.** What it remembers holds only under the same `Mends`. The normalizer goes by the identity of bound views, and so follows.

**Test.** `MendedReadingTest`.

## Two neighbours, from the same test
| | Showed | Fix | Test |
|---|---|---|---|
| O4-3 | The new plan queued behind a hold on one such view, so all others kept the old meaning until the hold ended | The hold makes way once, as it does for views that are set aside, and is built again | `SemanticsTest.andOneThatAHoldEditsDoesNotWaitForThat` |
| O4-4 | A write that was prepared at level 4 went on storing midnight | A statement is bound again when the `Mends` change | `StaleCatalogTest.oneThatWasPreparedBeforeTheMendsReadsItsLiteralsAgain` |

**Left.** From the raise of the level until that migration has swapped, such a view has the old meaning, and says `fresh`.
That ended when [level 4 was retired](../retiring-level-4.md), and the tests of the `Mends` went with it.
