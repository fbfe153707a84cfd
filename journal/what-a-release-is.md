# Numbering the releases, and shipping RocksDB apart

## Numbers
**Problem.** Every build printed `shunt 0.1.0`, so the manual named releases by their commits. A user could tell neither which came first nor which was running.

**Choice.** The five earlier releases are 0.1 to 0.5, and this one is 0.6. The number is `revision` in `pom.xml`, which reaches `--version` through the jar's manifest. `ReleaseIT` holds the changelog to it.
The fixtures' folders keep their commits, as that is what must be checked out to make them again.

**The trap.** The launcher takes all of `target/lib`, and the modules' jars carry the number. A checkout that had built the last release would have run a mix of both. The build now deletes the modules of any other number.

## RocksDB
**Problem.** Its jar is 92 MB, over half of the archive, and one class uses it: `OldDatabase`, to read the shards of 0.2 and 0.3.

| Option | Why not |
|---|---|
| Ship all of `upgrade` apart | It is under 1 MB, and a restore of old backups needs it. A node would also need it to recognise an old folder |
| Keep only the native library of one platform | The archive would no longer run anywhere, and all would still carry what almost none use |
| Download it when it is needed | Servers often have no way out, and nothing is installed on them unasked |
| **Put the jar beside the archive** | Chosen. The archive is 87 MB. A checkout still has the jar, so nothing changes there |

The check comes before a node says anything to the others or writes a note. Left to the class loader, the failure would have come only when a shard was first opened, as an error that names no remedy.
A conversion that has ended needs no library to tidy its folder. `ReleaseIT` starts the archive on the folders of 0.3, sees that no file has changed, adds the jar, and checks all contents.
