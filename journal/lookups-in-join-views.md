# A lookup in a join view traces its key upstream

**Problem.** A join has no state of its own, and its sides are spread by the join key. So `WHERE invoice_id = 7` on
`invoices JOIN shipments` scanned the whole join on every shard. Reading the planner's flows showed it; no timing was needed.

**Options** (reasoned; only the second was built).

1. Store each such view again, by its own key. One shard for each lookup, but a second copy of the view to keep fresh,
   and adding a column to it would no longer be a matter of metadata.
2. Ask the store that feeds the join's side, which has that key, for the join key; then read that key's shard.

**Choice.** The second: it costs nothing until somebody looks, and then one round trip for each join. It is right because
an index equals its inputs within one snapshot, which is why it is not used while a rebuild has frozen some stores.

**Limit.** The last step reads all rows of that join key on its shard, so a lookup under a hot key is slow.
