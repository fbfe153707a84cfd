# O7: the nodes could not enter the folder of `backup --files`

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** The nodes ran as a user of their own, who owned the parent folder. Root's backup failed with `AccessDeniedException`.

**Cause.** The command made the folder for its own user alone.

**Fix.** A new folder for the nodes goes to the parent's owner, if the command may give it away, and is opened to the parent's group if that may write there. It is never opened to all,
so under a parent that anybody may write to, it must be made beforehand.

**Test.** `FolderForNodesTest` has the group. The owner takes root, and was checked on real processes.

**Cost.** Members of such a group can read the backup.
