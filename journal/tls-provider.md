# TLS between nodes uses BoringSSL

**Problem.** Every write crosses the transport several times: to the log's voters, to the shards, between levels, and in
checkpoint files. TLS is paid on all of it. Netty can use the JDK's engine, which needs no library, or BoringSSL, which
is 6 MB of native code.

**Measured** with [spikes/tls/Throughput.java](spikes/tls/Throughput.java): both ends of the real transport in one
process, sending messages of 1 MiB. The machine, of 32 cores, had a load of 90 to 130 from other work, so rates mean
little (plain gave 14 to 249 MB/s) and the figure is CPU seconds for each GB, of both ends together. Three runs each:

| | First 15 s | Next 15 s | Quick compiler only, after 3 s |
|---|--:|--:|--:|
| No TLS | 2.9, 2.8, 6.0 | 1.5, 1.3, 3.0 | 2.1, 1.6, 3.2 |
| BoringSSL | 6.9, 5.1, 12.5 | 2.5, 2.2, 4.3 | 2.4, 2.1, 2.7 |
| The JDK | 7.0, 8.0, 15.9 | 3.1, 2.9, 3.4 | 83, 85, 115 |

**Wrong guess.** We expected BoringSSL to be several times cheaper throughout. Once warm it is ahead by about a fifth in
two runs, and behind in the third. The real difference is before that. The JDK's AES-GCM is fast only in code from the
optimising compiler; without it, it moved 3 to 5 MB/s. In seconds 3 to 6 of an ordinary process it cost 12 to 35 s/GB,
against 7 to 27. A node that has just restarted is the one with shards to copy.

**Choice.** BoringSSL, at about one more CPU second for each GB than no TLS. Where its library does not load, Netty's JDK
engine is used, and `-Dio.netty.handler.ssl.noOpenSsl=true` forces that, so both options are in the tree. SQL connections
use the JDK's, as they are blocking sockets; that was not measured apart.

**Not known.** What TLS costs a whole cluster at full rate. A secured and an open cluster ran the same benchmark side by
side (314,000 rows) and their nodes used 137 and 130 CPU seconds, but the machine was too busy for either to hold its rate.

## The command line
Its start-up counts toward time to live. CPU time of `shunt status`, the median of 7 on the same busy machine:

| `sslmode=disable` | The default, on a node without TLS | TLS and SCRAM | With `verify-full` |
|--:|--:|--:|--:|
| 508 ms | 510 ms | 699 ms | 762 ms |

So the default can be libpq's `prefer`: the node answers with one byte, and a log of loaded classes shows none of TLS,
Netty or Bouncy Castle. Only `shunt credentials` loads the last, as the JDK has no public way to sign a certificate.

## Closing
Netty's TLS handler closes a connection by first saying goodbye, for up to 3 s. The transport takes a closed connection
to be dead at once, and dials its successor, so `Encryption` closes without that. This was reasoned, not seen to fail.
