# Sources and sinks are a part of the migration

**The problem.** The command line replaced all sources and sinks after the swap, in a request with no version, author or fence.
[Six bugs](bugs/declarations-outside-the-journal.md) came of that.

**The design.** `merge_declarations` compares a folder with its base and with what is live, one declaration at a time, and gives `DeclarationEdit`s. Each names the
fingerprint of what it replaces. They travel in the `PlanRequest`, and are lines of the plan, as grants are. So the request's fence, the queue, overlaps,
saved plans and the history needed nothing new. The swap's log entry makes them.

The merge is a call of its own, so that the gateway sees whether an `apply` needs an admin. A folder whose `shunt.toml` is live already needs none.

| How the swap changes a source | |
|---|---|
| The coordinator writes its record afterwards | Needs a second phase that every watcher waits for, and that a failover resumes |
| The ledger keeps declarations apart from positions | Two truths, and a reader of the old declaration is no longer fenced by its source offset. Backups change too |
| **The swap carries the next source offset** | Atomic, and fences the reader as before. A busy reader would void the swap again and again, so `Register.reserve` holds it back for a second at most |

A sink on a view that a hold drops is refused, and not queued: it would wait for a person, only to be refused then. `SinkFit` is asked again in the step
that begins a migration, as two may be planned at once.

**Left as it was.** A hold changes no declaration, and neither does a revert. A source that a revert brought back would go on from a position that its table may no longer match.

**Level 4.** Older voters cannot read the new records, so this release refuses such an apply until the upgrade has finished. The earlier command line's `declare_sources`
is served until then, and refused from then on.
