# At feature level 1, a wrong vouch still used generations again

**How it showed.** The step that [skips generations](replicas-ahead-of-the-log.md) needs level 2. `shunt upgrade --finish` is refused while a node is down, which it is
whenever a vouch is needed. So a replica of the lost history could pass for current.

**Fix.** After a vouch, no generation starts until the coordinator has asked the nodes that are up. Once a majority of the voters supports level 2, it raises the level.

**Test.** `VouchTest`. `RandomFaultsTest` also runs storms at level 1, whose requests the simulation could not serve before.

**Cost.** A vouch finishes an upgrade: after it, a node of the earlier release stops as it starts.

## In the middle of an upgrade
The coordinator gave up on the level if any node that was up ran the earlier release, even one that was missing and had just returned.

That release has no step that skips generations, and it may itself be elected. So no vouch can be made safe while it is a survivor, and none is accepted:
- A node refuses to vouch until every survivor supports level 2.
- A voter refuses a vouch that went through a node of the earlier release. It knows one by its term, which is not the time of day.
- The coordinator never gives up. It starts no generation at level 1, whoever returns.

**Tests.** `OutagesTest`, `TwoOfThreeTest.afterAPowerCutTwoServe…`, and the last two of `VouchTest`.

**Cost.** In the middle of an upgrade, the survivors must be started with the new release before a vouch. If a majority of the voters runs the earlier release,
they can still be vouched for by its code, which nothing here can change.
