# A new right is late just after a link is cut (L3-1)

**Open.** An independent test of cut links (model-run) found it. `b213ac10` has it too.

**How it shows.** In the first 3 s after a node's link to the coordinator is cut, a write there gets `42501`, 1.3 s after its user was granted the role. Revocations hold.

**Cause.** `UserCache.noOlderThan` falls back on the users that it has. Only a statement that is allowed confirms them; a refusal does not.
