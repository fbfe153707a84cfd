# What Jazzer found, and what it missed

**Problem.** A node exits on `OutOfMemoryError` and on any uncaught error. So one small input that allocates without
bound stops a node, and the same input sent to each stops the cluster.

**The runs**, on a busy machine, with a heap of 1 GB:

| Target | Seconds | Inputs | Found |
|---|--:|--:|---|
| `node` | 693 | 4.8 million | A frame's header alone had its whole body allocated, up to 65 MiB for each lane. Lengths in a block of changes were believed. Nothing in the last 4.0 million, after the fixes. |
| `wire` | 993 | 720,000 | Nothing |
| `sql` | 993 | 430,000 | Nothing |

**Wrong guess.** That a clean run meant a safe front end. Jazzer grows its inputs slowly (257 bytes after seven minutes),
and a doubling needs 20 or more exact repeats before it hurts. So we read the code for what multiplies, and wrote 38 inputs
by hand for the same target. 22 of them hung for 25 s, or ran out of heap or stack:

| Input | Cause | Now |
|---|---|---|
| `WITH` queries that each use the last twice; columns such as `id + id`; `SELECT *, *` | Each is written out where it is used | `Expansion` computes the written-out size, in linear time, and refuses |
| Nested `BETWEEN` or `CASE x` | The operand is bound once for each test | The same class counts terms against the text's length |
| `((a{1000}){1000}){1000}`; deep groups | RE2/J has no limits | `RegularExpressionSize` |
| `\|\|`, many long columns, or many long constants in a filter | Only `repeat` and `replace` had a limit, and constants were kept | Limits on a text and a row; huge constants are not folded |
| `split_part` of millions of parts | It made them all | It scans |
| `power(9.9999, 131000.5)` | A logarithm to 6,000 digits, before seeing the overflow | No more digits than a result can have |
| `<` between rows of 20,000 parts | One level of nesting for each | Refused beyond 100 |
| `LIKE` with a pattern of 100,000 characters on a text of 3 million | It is quadratic | **Not fixed.** It keeps one core busy, and cannot be cancelled. |

Reading also found that a long `options` in the greeting overflowed the stack in a regular expression, outside any handler.
Now the expression is possessive, and no failure of a connection's thread stops the node.

The inputs are in `server/src/test/resources/fuzz/`. All but `node/header-claims-a-large-body` were written or shortened by hand.

**The harness's own mistakes.** It counted what Jazzer allocates to instrument a class, 3 GB once, so an input must now
exceed its limit twice. And Jazzer's check on `Unsafe` failed as Netty loaded, so in the first run no frame was read at all.

**Replaying without Jazzer.** Its JUnit runner installs an agent in the JVM that all tests share. The targets are plain
methods, so `FindingsTest` calls them, and Jazzer is only in a Maven profile.

**Not covered.** `node` decodes messages but does not act on them, and leaves Ratis's protocol buffers alone: a node with a
certificate is trusted. `sql` plans only against an empty graph, and doubling across a chain of views, which takes the
role `migrate`, has no limit. The TLS handshakes are the libraries'.
