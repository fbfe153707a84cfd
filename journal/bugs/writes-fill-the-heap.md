# Prepared writes, or CSV files with a stray quote, ended the node (K14, S5)

**Found by** independent tests of clients and of the known limits (model-run).

**How it showed.** A user with one `INSERT` grant prepared 1,140 statements of 200 kB on 17 connections. Or forty clients each copied a file whose first line
opens a quote, so that the rest is one line. The node ran out of memory.

**Cause.** Both were limited for each connection, and charged to nothing. So were the parameters of writes, and the last unnamed write of an idle connection.

**Fix.** What a connection keeps of writes has a share of the heap of its own (`KeptWrites`), so that readers cannot crowd it out. Beyond it, `Parse` or `Bind` gets `53200`, and
the connection goes on. An unnamed write is given up after its batch if memory is short, so ingest by JDBC is not refused for what idle connections hold.
Parameters and long lines wait for the memory of uncommitted writes.

At first a write's bound form counted against that share too. An independent test of the fix (model-run) then had a JDBC pool's ordinary batches refused at its 15th connection.
Only the text must now be kept. The bound form is a cache, with a smaller share.

The other half of K14, 512 KiB of a join key in a scan, was in code that has since been replaced. Scans now draw on the queries' memory.

**Test.** `LargeInputIT`: three of its inputs, alone and with the others, on a node of 640m, and such a pool.

**Cost.** A line of `COPY`, or the parameters of one write, may take a 24th of the heap: 10 MB on the smallest node. A row has at most 2 MiB in any case.
