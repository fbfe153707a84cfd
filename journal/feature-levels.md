# Upgrades without a stop: records that grow, and a feature level

**Problem.** [Any change to a stored record](formats.md) raised the disk's format number. So one new SQL function meant stopping the
writers, a backup and a restore, in a system whose point is that ingest never stops.

Two things were missing, and a schema library gives only the first:
1. A new node must read old bytes, and write bytes that an old node can read.
2. A new node must not *use* anything new while an old one is there. A voter that skips a field of a log record, or reads an unknown
   function as a default, goes on with another state than its peers.

**Options for the first.** Only the third was built, so this is reasoning and counting, and no comparison of speed.

| | For | Against |
|---|---|---|
| Protobuf | The standard; numbered fields can be renamed; compact | Some 170 stored or sent types would each need a message and a conversion both ways, or the planner would work on generated classes and lose its sealed switches. It skips unknown fields in silence, which is the wrong thing for a log |
| Avro, by reflection | Resolves old schemas against new | A reader needs the writer's schema, so each entry and file must name one, and old nodes must fetch new ones |
| Keep Jackson's Smile, and add rules | It already writes names and not positions, so old bytes stay readable as they are. An unknown name is an error | Nothing can be renamed, and the rules are ours to check |

**Choice.** The third, with Kafka's answer to the second: a feature level in the log, which a person raises once all nodes support it.
An addition is marked `@Since` its level. A new component is an `Optional`, and is left out while it is empty, so the bytes are
exactly the old ones until it is used. `FormatsTest` freezes each level's shapes. While the cluster's level is below the release's, the
coordinator walks every plan and step and refuses one that holds anything newer; at other times that costs one comparison.

We first meant the encoder to know the level. That would have been a global setting, wrong for the simulation's many nodes in one
process. Leaving out what is empty needs no level at all.

The level is not raised unasked, as CockroachDB's is by default, since until then any node can go back. A new cluster is the exception.

**How it is tested.** No earlier release has feature levels, so `UpgradeIT` builds the *next* one: three classes are edited to raise the
level, add a component to every log entry, and mark `sqrt` as new. It moves a node there and back, and then all three, with a writer, a
reader and a held migration under way. With `-Dupgrade.from` the same steps start from a kept release. A backup made by `165e749` is kept
and restored.

**Not covered.** Hand-written layouts, such as the rows in a write, and messages are not walked; whoever changes them must ask for the level. A message
that breaks the rule fails at its receiver and is never misread, but a write that does so would stop an old voter. A function
whose *results* change between releases is [another matter](bugs/state-under-other-semantics.md). Levels are never retired.
