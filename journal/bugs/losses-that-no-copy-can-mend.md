# K11, K13, K14: what is left of the known losses

They come from the project's own records.

## K11: a write that lands after its client has given up
A client that times out has sent its commit, and closes. If its node is paused just after it has read that, it cannot know of the close until it wakes, and a message that is already on its way to the coordinator cannot be called back at all.
[Leases](../leases-on-requests.md) bound that delay. To close it, the client's later write would have to name the earlier one, or carry a deadline that all clocks agree on, and PostgreSQL's protocol has neither.
`statement_timeout` does not serve: the server's answer is what ends such a statement, and a client that gets one has a known outcome already. We see no fix for a plain client. PostgreSQL has the same window.

## K14: every disk that held a write is lost or put back
The survivors' state is then, byte for byte, one that a cluster can have in which the write was never made. No rule can tell the two apart, and no copy is left to restore. Shunt waits wherever an absent node might have the write, and only a vouch ends that.

## K13: `--first-start` in a script, with all disks missing
A start with the flag and only empty folders equals the real first start. So the flag must not be there.

**Done.** `deploy/compose.yml` no longer has it.

| Left to try | Why it has not landed |
|---|---|
| Refuse the flag on any folder that has a cluster, as a sole node does. It is one condition | Scripts that restart nodes with the flag work today, and P73 promises that they are safe. Each would fail at its next restart, a rolling upgrade's included. With `Restart=on-failure`, a crash before the flag is taken out would keep the node down |
| A command of its own | It can be left in a script just as well |
| A mark outside the folder | The unit in `deploy/` may write nowhere else, and a container loses it |

The new cluster has no tables, so it acknowledges no write until somebody applies a graph to it, and the old rows are still on the missing disks.

**Test.** `NodeFolderTest.oneOfSeveralRefusesASecondFirstStart` is expected to fail.
