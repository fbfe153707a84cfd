# Converting the folders of released builds

**The problem.** The storage engine is about to be replaced, and a folder of `40f579d` or `3e0d3305` must still open. About 2,500 lines kept old builds running
beside new ones, and four known issues came from trusting state that those had derived. So the new release reads only what cannot be computed again,
with [a frozen reader](reading-released-folders.md), and the cluster stops once. This entry is about how that data gets into a running cluster without a moment at which a crash loses it.

## Where the rows go
| Option | Why not, or why |
|---|---|
| Each node rewrites its own replicas in place | It needs a writer of the new engine's files, so it changes with every engine. Replicas that were behind would have to agree afterwards. |
| Run the old release, back up, and restore | It needs the old release at hand, and leaves out history and unfinished migrations. It stays the way for `165e749`. |
| **Found a new cluster beside the old files, and write the rows as loads** | It uses `Database.beginLoad` and nothing below it. Placement, replication, checkpoints, repair and full disks are the cluster's own. |

The ledger gains two steps. `BeginImport` has the graph, users, history and queue. `EndImport` is void until a checkpoint has every write.
Between them the coordinator gives out no layout, which is the one thing that every read and write of a client needs.

Progress needed no new state. Each shard is a stream with a source offset, as a topic is. That also fences a writer that was given up for lost:
without it, a late piece of a shard could overwrite the tail. A stream that breaks off starts over, which is harmless as its rows are upserts.

Tables keep their stores and slots, so no row is decoded, and the sources' positions need no renumbering. Views are one group of stores that is set aside,
and the code that mends views after a heavy write builds them.

## Which log, and only once
An **attempt** is a position in the old log. The new cluster's founding is made of that position and the old cluster's tokens. So if the old release runs again,
the next attempt is another cluster, and the transport keeps the two apart. A node that was down for a month can also tell from a greeting that the cluster is its own,
though the others have forgotten the conversion.

The hard part was the end. The first design logged `EndImport` and then had each node shut the old release out. A crash between the two leaves a new cluster that takes
writes, and old folders that still start. So the order is the reverse: most old voters, none with a longer log, first replace their identity files.
That is a promise as in Paxos. A node that has made it stays with its attempt until so many voters show longer logs that the attempt can never have ended.

## Wrong guesses
- **A majority of the voters would do.** It does for Raft, but the promise check has a fault in which one disk is an old copy, one node is behind, and only the third has a write.
  An ordinary restart waits for the third, and so does this. An empty node can stand in.
- **An empty ledger could count as "no import".** A node with an empty disk that won the first election would then have told all others to delete their old files. They wait for the step itself.
- **All views could be one group.** A view that had failed would fail again, and take the group down. It now gets a group of its own. If it is computed from other views' stores that does not help, as
  a rebuild takes in all below them, so such a cluster is refused until the view is mended or dropped.
- **A founding that an ordinary node shows would be final.** An empty stand-in shows one as soon as it joins, and kept an attempt alive that the old release had overtaken.
- **Only clients would have to be held back.** Large loads wait for a queued rebuild, which waited for the import. The fixtures were too small to show it.
- **Nodes could ask each other over the cluster's transport.** Those of different foundings do not talk. A visitor's transport, which only dials, is admitted by all.
- **The new data could move into place when the import ends.** The running node has its paths open, so it moves at the next start.

## What it costs
One run of `parcels` at 5M rows, made by `3e0d3305`, with three nodes of 3 GB sharing four cores of a busy machine:

| | Conversion | The old release, for comparison |
|---|--:|--:|
| From `shunt up` until writes are taken | 29 s, of which the rows took 18 | Loading by `COPY`: 18 s |
| Then until all views are built | 43 s | First build: 59 s |
| One node's folder | 466 MB before, and at most 671 MB, sampled each second | |

Every table had the same checksum, and `verify` found all 63 views right. The check for room asks for three times the tables' bytes, which is a guess with slack, and a disk that fills anyway only stalls the import.

Every source reads its tables again, as no record shows whether an old build spoilt their rows. Commit points begin again at 0; carrying them on would have touched the backlog,
the first checkpoint and the first publication for a number that only `status` shows.

**Tests.** `HeadcountTest`, `ReleasedFoldersIT`, `ConversionCrashesIT`, `ConversionOfDamagedFoldersIT`, `ConversionWithAbsentNodesIT`, `ConversionOnAFullDiskIT`.
The old release itself cannot run in CI, so that it starts in the middle, and refuses afterwards, was tried by hand.

## Trying to break it
Old clusters were made with the released builds themselves, and killed under traffic. A client noted each acknowledged write, and afterwards every row and a view over them were compared with its notes.
No case lost such a write or gave a wrong answer, but for the third finding.

| Found | What came of it |
|---|---|
| An empty node joined an attempt, the old release then took writes, and the next conversion waited for ever. The empty node's founding passed for proof that the attempt had ended. | An attempt that most voters' logs have overtaken no longer counts, and no node with a longer log is fenced. |
| An empty node that heard the other voters before their first election stopped, as it marked a log intact that it did not have yet. | It marks it once a leader has called. `TwoOfThreeTest` has the case. |
| Reading a source again deletes what clients had written to its tables, which the old releases allowed. | The manual says so. |
| By reading: an empty node that won the first election would have served an empty cluster. | Every node of an attempt's founding expects the import. |
| A carried migration that starts first builds all views with its own, and so passes its `--max-disk`: 58 MB against 10. | Left. No budget may refuse that build. |

| Held | How |
|---|---|
| `parcels` at 5M rows, of `3e0d3305` | All 15 tables had the checksums that the old release gave on a copy of the folders, and `verify` found 63 views right. On four busy cores the old files were gone after 35 s, and the views built after 110 s. A folder of 454 MB took at most 659. |
| `bramble` of `3e0d3305` and `larkspur` of `40f579d`, after all their changes, at 20,000 rows | Every table and view read as before. |
| One, two, three, four and seven nodes | The seven had one drained, one that did not vote and was emptied, a voter on an old copy of its disk, and one far behind that joined after the others had restarted. |
| 16 kills of all three nodes, in four conversions | In some one node died first. The old release took writes in between eight times, three of them with one node fenced already. A folder that had been converted it refused. |
| Restarting one node at a time, by habit | On a cluster that `40f579d` founded and `3e0d3305` named. The old nodes served while they had a majority, and the conversion began with the last. |
| One node's disk filled to the last byte, at six moments during the conversion or just after | The node stalls or stops, and goes on once there is room. |
| One node, with a bit flipped in each kind of file, and the log's and shards' files also cut or deleted | Each converted whole, or was refused with the old data unchanged. |
| A twin's folder, of `40f579d` | Refused by name. Only `pid` had changed. |
| TLS | Users and roles were kept. A dropped user and a replaced first password never logged in, though one node had missed both changes. |
| Tables | Keys of 19 types, found and overwritten afterwards; no key; defaults that changed; renamed and retyped tables, columns and keys; rows of 1.9 MB; a view with `now()`. An open `COPY` and an open transaction left nothing. |
| Migrations | A held, a queued, a filling and a rebuilding one; then `promote`, `revert`, and `plan` from a folder with a base. |
| A PostgreSQL source under writes | It kept its slot, and equalled its origin, though the old release ran in the middle. |

Not tried: a Kafka source, power cuts that lose unflushed writes, and a log with a snapshot in a damaged folder.
