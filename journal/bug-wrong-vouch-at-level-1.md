# At feature level 1, a wrong vouch still used generations again

**How it showed.** The step that [skips generations](bug-replicas-ahead-of-the-log.md) needs level 2. `shunt upgrade --finish` is refused while a node is down, which it is
whenever a vouch is needed. So a replica of the lost history could pass for current.

**Fix.** After a vouch, no generation starts until the coordinator has asked the nodes that are up. If all support level 2, it raises the level.

**Test.** `VouchTest`. `RandomFaultsTest` also runs storms at level 1, whose requests the simulation could not serve before.

**Cost.** A vouch finishes an upgrade: after it, a node of the earlier release stops as it starts.

**Still open.** While a survivor runs the earlier release, no step that it can apply skips generations. `VouchTest` has the case, as expected to fail.
