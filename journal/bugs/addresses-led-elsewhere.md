# A node's address led elsewhere

**How it showed.** A tester of the operator's tools found both, with no fault.
1. A cluster on 127.0.0.1 was reached through a tunnel, while a trial cluster ran on the same port of the operator's own machine. `diff` and `verify` judged the trial cluster,
   and `backup` saved its 3 rows in place of the 1,000. All exited with 0, and the backup passed its check.
2. After a node had been [moved to a new address](../../docs/outages.md), `status` showed the old one, and `add-node` printed it. The new node stayed `joining`.

**Cause.** These commands spread their work over the addresses in `status`, and nothing checked who answered there.
And those addresses came from the log, though one on the command line wins over the log's.

**Fix.**
1. An address that `--url` does not list is used only if it has the same graph's id (`NodeAddresses`). Otherwise the work goes through `--url`.
2. `status` and `add-node` give the address at which the coordinator looks for each node.

**Test.** `AddressesIT`. Both cases failed before.

**Cost.** One more login for each node that `--url` does not list, and one for `--url`. Clusters that were started from copies of the same folders have one id, and are not told apart.

## Copies of one cluster
A cluster on a copy of the folders, as for a trial of a migration, has the same graph's id and the same name. Nothing on a disk can tell them apart. Each process already draws a random number at its start,
with which the coordinator fences its orders. `status` now gives those, a node tells its own, and an address is used only if the process that answers there is in the `status` from `--url`.
The cost is the same two logins. Test: `AddressesIT.norIsOneAtWhichACopyOfTheClusterAnswers`.
