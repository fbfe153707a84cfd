# State becomes visible more often than it becomes durable

**Problem.** We did not know what 60,000 base changes a second cost downstream.

**Measured.** PostgreSQL evaluated all 240 views at 5M rows before and after a batch of traffic
([source](spikes/amplification/RESULTS.md)):

| Batch | Derived rows altered | A second |
|--:|--:|--:|
| 0.26 s | 410K | 1.6M |
| 1.0 s | 930K | 0.9M |
| 5.1 s | 2.0M | 0.4M |

**Options.** Writing each epoch through to RocksDB would need 16-32 cores for the leaders alone, at the 50-100K
read-modify-writes a second [that we measured](state-store.md). That was reasoned, not built.

**Choice.** Epochs change only memory. A checkpoint every few seconds writes each changed key once, and the log covers
the gap. The same curve makes recovery and overload cheap: when the shards fall behind, epochs grow and each write costs
less.
