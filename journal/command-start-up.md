# The command line's start-up counts toward time to live

**Problem.** At 20M rows and 60,000 changes/s, a metadata change took 0.65 s from the start of `apply` to its exit, of
which `history` showed only 0.2-0.35 s in the cluster. Over Larkspur's 14 changes the command itself was 5 s of 18.8 s.

**Options**, on an idle 8-core machine against a remote cluster; means of 5 or 8 runs:

| | `status` | `plan` or a refused `apply` of 253 files |
|---|--:|--:|
| Quick compiler, serial collector | 580 ms | |
| With a class-data archive, which the first `apply` leaves behind | 391 ms | 377, 356, 341 ms (`apply`) |
| With JDK 25's AOT cache instead | 330 ms | 411 ms against 502 (`plan`) |
| The archive, only the named command's annotations read, and Jackson and the driver loaded on other threads | | 287, 267, 270 ms (`apply`) |

**Wrong guess.** We expected class loading to be all of it. `--version` still took 210 ms with either cache: that is
picocli's reflection, which no cache holds.

**Choice.** The last row. The AOT cache would save another 60-90 ms, but making it takes 2.9 s and needs a live cluster to
train against, so the first `apply` after each build would pay for it.

## A second look
Stamps showed that the command was still the largest part of a small change. The log of loaded classes gave one reason:
**no archive held picocli**. Its class files are of Java 5, so its 172 classes were read and verified at every start.
Medians of 11 alternating runs of an `apply` with nothing to do, on an overloaded machine:

| | Wall | CPU |
|---|--:|--:|
| The class-data archive | 430 ms | 824 ms |
| The AOT cache | 410 ms | 772 ms |
| The AOT cache, with picocli rewritten to Java 8 class files | 298 ms | 612 ms |
| The AOT cache, with picocli on the boot path, where it is not verified (chosen: no build step) | 301 ms | 636 ms |

The cache is now made in the background after the first `apply`, which removes the objection above. The launcher starts
fewer processes, the connection is made while the files are read, the definitions are sent once and as a parameter, and a
short migration's reply is its end. Through the launcher that took 478 ms to 289, in runs that were not alternated.

An empty JVM takes 36 ms there. What is left is picocli's, Jackson's and the driver's own start-up. A client without them,
or one that stays resident, might save another 0.15 s; we did not build a second command line for that.

## A third look
With backfills of about a second, the command was a third of a change. Medians of 11 runs of an `apply` with nothing to do, on three busy cores:

| | Wall | CPU |
|---|--:|--:|
| As above | 360-398 ms | 644-698 ms |
| Reflection without method handles | 337 ms | 589 ms |
| That, and only the jars that it needs, since the driver opens them all | 325 ms | 577 ms |
| As above, later and under more load | 433 ms | 629 ms |
| Then, with both flags, and without picocli or Jackson's mapper (chosen) | 307 ms | 336 ms |

The three libraries start side by side, so we did not try leaving out only one. `PlainArguments` and `PlainJson` read the same annotations as
the libraries, take only plain input, and leave all else to them. Tests hold each to its library's result. The mapper also took 130-150 ms after
the swap, to read the reply. What is left is the driver, the proxies behind annotations, and the quick compiler.

Since then the driver's locale data, those proxies and the shapes of the reply are loaded on other threads, while the command connects and waits. By a profile they were 30 to 45 ms of about 200. We did not time that alone on a quiet machine.

## A fourth look
On 32 quiet cores beside five idle nodes, an `apply` of 259 files with nothing to do. Milliseconds since the JVM began, by its log of initialised classes, in three alternating runs:

| | Before | After |
|---|--:|--:|
| `main` begins | 62, 55, 67 | 68, 63, 57 |
| The arguments are read | 110, 98, 106 | 78, 77, 66 |
| The driver has loaded | 95, 89, 99 | 102, 101, 91 |
| The files are read | 148, 128, 140 | 113, 124, 98 |
| The login is done, and the first request begins | 153, 132, 146 | 126, 133, 125 |
| **Through the launcher, to the exit; means of eight** | **201, 202, 199** | **166, 195, 174** |

The second run after lost time to its host. These were timed only together:

- **No annotation is read.** The first one makes the JVM generate a proxy class, and setting a field by reflection generates more. No cache holds either.
  Each group of flags now takes its commoner ones in a `switch` (`PlainOptions`). That names them twice, and `PlainArgumentsTest` holds the two to one result.
- **More is loaded side by side.** `BigDecimal` squares large numbers when it is initialised, which was 8% of the command's processor time, and came before the JSON's shapes on one thread.
- **No locale data:** the driver's calendar had the JDK parse the tags of all its locales, 8% too. **No relocation** of the cache, 18 ms on a busy machine.

After the swap, an edit of a view that needed no work was taken for one of a source's table, as it reads from nothing. So the command asked for the whole status: about 50 ms on a busy machine. It no longer does.

| Tried | Result |
|---|---|
| Several `find`s side by side, for the launcher's look at a checkout's sources | 24 and 38 ms against 25. A release does not look |
| Replaying the cache's profiles; huge pages and a larger young heap; no inlining; later compiling; no compiler | None was quicker beyond the noise |

**What stands in the way:** 60 ms are the JVM, and 65 the driver, from its first class to its first request. Half of that is `java.util.logging`, which opens every jar to look for a service.
Only a client of our own for the protocol would spare it, and that would need TLS and SCRAM too.
