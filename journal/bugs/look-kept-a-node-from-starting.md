# A look at a folder kept its node from starting

**How it showed.** The full tests failed once on a busy machine, in `MembershipIT`. A node exited at its start with "another node is running", and none was.

**Cause.** To learn whether a node runs, `shunt up`, `shunt down` and that test take the folder's lock for a moment. A node that started in that moment took them for another node.

**Fix.** A look takes a shared lock. A node that cannot get its exclusive one looks too, gives up only if another node has it, and otherwise tries again.

**Test.** `FolderLockTest.aNodeStartsThoughSomebodyIsJustLookingWhetherItRuns` failed before. `MembershipIT` is unchanged.

**Cost.** None.
