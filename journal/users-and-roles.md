# Users are in the ledger, and one wrapper checks their roles

All of this was reasoned; nothing here was measured.

**Where users live.** There was one password, in a file on each node. Files would have to be kept alike by hand, and a
dropped user would stay until the last restart. So users are part of the replicated state. A cluster with an empty log
must still let somebody in, so the first password's verifier comes with each node's credentials.

**How a node learns of them.**
- *Ask the coordinator at each login, and fail without it.* Nobody could log in during a failover.
- *Carry them in the coordinator's probes.* A user created on one node would be unknown on the next for a moment, which
  breaks the obvious script.
- *Ask at each login, and fall back on the last answer.* Chosen. The stale answer lets a dropped user in only to a node
  that has no coordinator, and so no rows. An open connection asks again once its node's answer is a second old.

User `shunt` on a node without credentials asks nothing, so a local cluster's commands do no more than before.

**How the check cannot be forgotten.** The commands grew from 9 to 24 while this was written.
- *A check in each handler* is the one that gets forgotten, and some commands run on the gateway, not the coordinator.
- *An enum of commands with a role each* would not compile without one, but says nothing of new statements that reach the
  database by other ways.
- *A wrapper around `Database`*, chosen. Sessions hold nothing else. A command's role was an annotation on its name,
  and [is now part of its `Procedure`](modules-and-names.md); an unknown one is for admins. The system tables were written at the same time, and are checked
  without knowing of it.

The wrapper also overwrites `author` in every request. Before, `history` showed whatever the client claimed.

**One role is not enough for sources.** A source's declaration names a file to send as a password, and a host to send it
to. So `migrate` may plan a change of sources, and only `admin` may make one.
