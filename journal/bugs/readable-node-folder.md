# H16: anyone on the machine could read a secured node's folder

**How it showed.** The folder had the mode 755, and the users' verifiers, the log and the shards 644.

**Cause.** Only the systemd unit closed it.

**Fix.** A node with credentials gives its folder the mode 700 at every start.

**Test.** `NodeFolderTest.aSecuredNodeClosesItsFolderToOthers`.

**Cost.** Whatever reads `node.log` there must run as the node's user, and the node must own its folder.
