# Deleting what kept old builds running

**Problem.** Clusters were run from `main`, so each merge that touched a record closed a feature level, and each mended wrong answer had to be
found again in stored plans. A review counted about 2,500 lines for that. They searched old plans for old bugs and missed some, and they hid
data where an old node would not look: the planner's version as a time zone, a hash as the reason of a set-aside, names in a freeze, a graph's id
in a call's number. Meanwhile old *data* was hardly tested. Two changed lines in `Listing` lost 50 of 50 acknowledged updates in a real
folder, and passed every test, as the only kept folder had ten rows.

**Decision.** One upgrade stops the cluster and converts the folders. After that no node of levels 1 to 3 can meet this build, so all that
goes: the first commit removed 6,110 lines and added 1,049, tests included.

## The fixtures
| Option | Why, or why not |
|---|---|
| Build the releases in CI, and make folders there | Three more builds, and about 100 s for each fixture. It would also test another folder each time |
| Keep folders, with checksums from the release itself | `40f579d` computed some views wrongly, so its own answers cannot be the expected ones |
| **Keep folders, with checksums from PostgreSQL** | Chosen: 1.8 MB for a release's folders and backup, as xz finds the three replicas alike |

With the two lines changed in `Listing`, the folder of `3e0d3305` failed at the first table with a pending change: `keyless` had 19 rows, and not 18.

- A kill under traffic leaves one write undecided, and the next election decides it. The checksum of that table leaves that one key out.
- A load that no checkpoint holds needs no hook in the release: checkpoints are 5 s apart, so the maker waits for one, writes, and kills.
  `FolderAudit` then looks in the files, and refuses a folder that lacks anything.
- The first folder had a snapshot, but its log still began at entry 0, so a reader that ignored snapshots would have passed. The log is
  trimmed only behind the snapshot before the last, and the maker now writes until it is.
- Folders name the ports of their nodes and sources. A node's command line wins over the first. The sources' files of credentials are deleted,
  so they stop before they connect to a port that another test may have.

## A later change of semantics
| Option | |
|---|---|
| List the functions that each version changes, and search plans for each mended bug | What we had. It saves building, and each entry can be wrong or missing |
| **One version; when it differs, set every derived store aside** | Chosen. All views are unreadable for one build, and in a rolling upgrade until the shards' leaders agree |

Time zones keep their finer test, as a JDK's update changes some zone several times a year, and few views use that one.
A view without stores cannot be set aside. It is planned again after the others have been built, and until then answers as it did before.

## Levels finish by themselves
Fixes stayed off until somebody ran `upgrade --finish`, and in the review a cluster whose nodes were all new was still at level 1. Now the
coordinator raises the level once every node supports it. The price is that going back needs forethought: `upgrade --hold`, before the last node.
The hold is a field of the ledger, and not a node's flag, so that no failover can lose it.

## Failures are types
`EpochFailure` is `Overrun` or `Thrown`. `SetAside.Cause` has a constant for each case that was told by its reason's last words. A full disk
crosses the network as a `DiskShortage`. Text is still matched where it is all that the JDK or RocksDB gives for an error number, and only
on the node that got the error: in `DiskShortage`, `DiskFailures` and `LocalHardware`.
