# One statement over long JSONB rows ended a node (R3-1 to R3-3)

**Who found it.** An independent test of limits (model-run).

**How it showed.** A node of 1 GB held 200 documents of 400 kB. It ran out of memory at one `apply`, at a read of `shunt.views`, or at an `INSERT ... ON CONFLICT DO NOTHING` of 128 keys. So it did when 100 clients each read one document of 1 MB.

**Cause.** Samples, pages and looked-up rows are charged by their encoded bytes. Decoding made a tree of each document, which took over twenty times as much.

**Fix.** A JSONB or an array of over 256 bytes stays in its bytes (`Packed`), so those charges are true wherever rows are held. A JSONB is printed, compared for equality and stored again without a tree.
A function that needs the parts makes them, and they are kept only until the next collection. Charging the trees at each of the three places would have left the other places, and refused statements that now succeed.

**Cost.** A document may be decoded more than once. The tree of the one value that a thread works on is still not counted.

**Test.** `PackedTest.decodedRowsTakeAboutAsMuchAsTheirBytes`: 295 MB for 13 MB of rows without the fix. The tester's four scripts pass.

## Queries that wait with a tree (C4-3)
Another independent test of clients (model-run) ended a node of 1 GB with 150 clients that each ran `@>` once on a document of 0.9 MB. That function lets other queries run, so all held a tree at once.

A query now counts what its row has unpacked for as long as it waits. If that would pass half the memory for queries, it ends its row first, and gets `53200` only if that takes seconds and there is no room.
Counting at every unpacking would have refused sorts and wide projections that succeed. **Test:** `QuerySupervisorTest`.
