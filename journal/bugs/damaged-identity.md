# D17: a damaged `identity` file kept a node from starting

**How it showed.** With the file empty, or one bit flipped, the node exited at every start, and said that the folder was another node's.

**Cause.** The file had no checksum and no copy.

**Fix.** `FolderIdentity` keeps the owner and the [founding](folder-of-an-earlier-cluster.md) twice, with checksums, and mends all three files from
any sound copy. If none is left, the data moves to `unidentified-...` in the folder and the node starts empty. The only node of a cluster keeps its data.

**Tests.** `NodeFolderTest`. `ReleaseIT` used to stand for a newer release's folder by editing `identity`, which is now damage; it removes the two copies first.

**Cost.** Two more files, `founding` and `founding.copy`.
