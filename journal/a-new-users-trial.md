# A new user's trial

We took a clean clone and only the README, and followed its links. That covered the first build with an empty Maven
repository (52 s), the demo (57 s on 18 busy cores), the tutorial, every command of the analyst's in a terminal on Larkspur
at 1.5M rows, the dbt example, psql, and the console in Chromium. Then we restored that cluster's backup into three nodes
with credentials, run from the release archive; `verify` found all 240 views right.

## Mended

| What was awkward | What we did |
|---|---|
| `up`, on the ports of another cluster, said "Started 3 of 3 nodes". Its own had died, and the other's had answered. The user would have written to the wrong cluster. | It looks at the ports first, and refuses. |
| The documented `mvn` for the release failed with "Unrecognized option", as the machine's own Java was 17. | `scripts/release` finds a JDK 25, as the launcher does. |
| Every size in `shunt.views` was 0, and no log said why. | A fix to the sampler landed meanwhile, and we did not see it again. A node that gives no samples is now logged. |
| The demo printed the console's address, and removed the cluster a minute later. | `demo --stay` |
| The README said "edit a file" of 253, in the checkout's own example. | It copies the graph, and gives the edit whose plan it shows. |
| The README's second promise left out rebuilds. | It names them. |
| With no cluster, a command gave the driver's advice about "the postmaster". | It suggests `--url` and `shunt up`. |
| `verify` called a mistyped view undecided, with exit 7. | It is bad input, with the near name. |
| `--help` lacked exits 6 and 7. A plan ended "busy 72% of the time, and would 72%". `shunt.migrations` gave estimates to 15 places. | Reworded and rounded. |
| One bound was 140MB in the terminal and 146 MB in the console. One migration left 174 views untouched here, and 234 there. | Both count in 1,024s. The console says that it counts the whole graph. |
| The documents said that progress is as of the last checkpoint, and the tutorial did not know of the console. | Corrected. |

## Left as it is

- The bars move when an epoch ends. On a very busy machine, the first fill of 240 views stood at 0% for 6 s of 16.
- If no shard can be sampled, sizes still read 0, and not NULL.
- A mistyped table's name gets a suggestion from `plan`, `lineage` and `verify`, but not in psql. psql's `\du` fails.
- When a dbt model has the name of a live table, the error points at a file under `sources/` that is not on disk.
- The dbt example's manifest was written by hand, and dbt itself was not run in this trial.
