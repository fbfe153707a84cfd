# O1: in mid-upgrade a swap split the ledger, and no node started again

**Found by** an independent test (model-run) of 0.6.

**How it showed.** A coordinator of 0.6 beside two voters of 0.5 changed a source's column to `TEXT`. The two outvoted it, and each ended as soon as it was elected.

**Cause.** 0.6 moved a source's record in a swap that edits no declaration. 0.5 applies a swap's offsets only with such an edit, and no level guarded the difference.
Its ledger then voided the source's commits, and took publications of points that it lacked.

**Fix.**
- Below level 6 such a change is refused (`OlderNodes`), and rolled back if its source was declared after its admission.
- A ledger whose frontier is beyond its writes is known to be wrong. Its node does not coordinate, and its digest agrees with nobody's, so two such voters cannot make the right one give up its log.

| Not chosen | Why |
|---|---|
| The rule of 0.5 in the ledger, below level 6 | Only a coordinator of 0.6 ever wrote such a swap, and went on by its own rule. This release would then split from 0.6 on those logs |
| Voiding a publication beyond the end | Built, and taken out. It is a rule of the ledger, so it would need level 7, and a cluster that was hit is at level 5. The wrong ledger would also go on, without the source's commits |

**A cluster that was hit.** We let 0.5 and 0.6 split one, with 57 acknowledged writes. The snapshots that the outvoted node had set aside were put in place of the others', and its own log was moved away.
Under this release all 57 rows were there, and `verify` agreed. It was run once, by hand; [outages](../../docs/outages.md#a-voter-whose-ledger-differs) has the steps. It needs the others' logs to reach back to that snapshot.

**So that no such split lands again.**

| Test | Direction |
|---|---|
| `ReleasedLogsTest` | Logs that 0.5 and 0.6 wrote, with every kind of step, are applied by their ledger and by today's |
| `MixedVotersTest` | Today's coordinator goes through storms at their levels, and their ledger applies each entry too |
| `RollingUpgradeIT` | The real builds, as processes |

The first alone would not have found this bug, as 0.5 never wrote such a swap. The simulation has no sources, so steps that only sources cause are left to the third.

**Other tests.** `LedgerAuditTest.aMajorityWhoseLedgersContradictTheLogOutvotesNobody`, `FailingStepsTest.aFrontierBeyondTheLogShowsThatTheLedgerIsWrong`.

**Cost.** That change waits for the end of an upgrade from 0.5. `./check` builds two releases once, in about two minutes.
