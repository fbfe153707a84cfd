# With bulk backfills, live writes are what a change waits for

**Problem.** With [bulk backfills](bulk-backfills.md), parcels' 12 changes at 20M rows and 60,000 changes/s took 130 s on five
machines of 6 cores, against a target of 85. Writers were held back to 31,000 a second meanwhile.

## The profile
One node's processor seconds over that whole run, of 1,069 in all, by thread:

| Shards | Compaction | Backfills, with the first build | The JIT compiler | Scans and planning | Checkpoints | Transport | Sessions | The collector |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 260 | 197 | 134 | 91 | 69 | 62 | 50 | 46 | 40 |

Within the shards it is flat. Probes of the other side of a join are 21%, formulas and encoding 21%, and applying to stores 32%.
After change 05 the [retained version](retaining-the-prior-version.md) is kept fresh too: 46 rows change for each write, not 29.

**Wrong guess: skew.** A third of all parcels share one service, so we expected one hot shard at each lookup. We timed each level
on each shard. Summed over the 13 levels of an epoch, in milliseconds:

| | Mean shard, running | Slowest shard, running | Slowest shard, with waiting for a core | The epoch |
|---|--:|--:|--:|--:|
| Steady | 62 | 92 | 198 | 252 |
| As a change starts | 84 | 125 | 359 | 434 |

Skew is a factor of 1.5. Waiting for a core is a factor of 2 to 3, as each level waits for the unluckiest of 30 threads.

## Tried
- **Pinning each shard's thread to cores of its own.** By hand, with a higher priority too, a thread waited for 15% of its running time
  and not 50%. Commit `1a7d1f4` does the pinning, which needs no privilege. It gained nothing that we could show, and is reverted.
  On 32 cores, alternating, change 04 took 16.8, 17.2 and 12.4 s without it and 18.3, 17.1 and 11.5 s with it. Those runs followed how
  long the host kept the machine's processors waiting, from 6 to 825 s, and a pinned thread cannot leave such a processor. On five machines,
  `larkspur` took 45 s with it and 38 s without.
- **A lower priority for backfills, the compiler and checkpoints** (nice 12, 12 and 8, with pinning). Writers got 39,600 a second and
  not 33,800, and changes 04 to 06 took 73 s and not 69. The cores are simply all busy, so this only moves time about.

## Not tried
The work itself must shrink. By size: segments in [files of their own](segments-as-shard-state.md), which are never compacted; freeing
the retained version when the next migration starts; column batches on the live path; an index for the read that scans `open_orders`;
and copies of small tables on each shard, which would save levels.
