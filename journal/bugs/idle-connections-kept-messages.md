# Idle connections kept their last messages (R3-8)

**Who found it.** An independent test of limits (model-run). Eighty connections in turn each sent one `INSERT` of 5 MB, and stayed open. A node of 1 GB ran out of memory. `b213ac10` has it too.

**Cause.** A message's room was given back, but the stack of the thread that waited for the next still held it.

**Fix.** A message's body is dropped once it has been handled. **Test.** `CrowdedNodeIT.idleConnectionsDoNotKeepTheirLastMessages`, which fails without the fix.
