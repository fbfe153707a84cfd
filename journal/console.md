# The console: laid out on the node, and watched without the log

All numbers are from Larkspur (255 relations, 392 links) on three local nodes, on a machine that was busy with other work.

## Who lays out the graph
The build must need no Node and commit no minified code. The plan was ELK or dagre as a WebJar, but our Maven repository
had neither. ELK was written in Java before it was JavaScript, so the node runs it, and the page sends the sizes of its boxes.

It cost more than expected. ELK names an open range of Guava versions, so Maven fetched the description of every one, and
it needs `xbase.lib` without saying so; the pom works round both. With the HTTP codec and Prometheus that is 17 jars and
10 MB. They are on the command line's class path too, where `shunt status` took 512 ms of CPU with them and 490 ms without
(medians of 20). A class path of its own would win that back, and has not been made.

| Layers | Placement | Size in pixels | Time |
|---|---|---|--:|
| Network simplex | Brandes-Köpf (ELK's defaults) | 2849 × 3174 | 536 ms, cold |
| Network simplex | Network simplex | 2864 × 1738 | 348 ms |
| Longest path | Brandes-Köpf | 2883 × 2436 | 94 ms |
| Longest path | Linear segments | 2875 × 1881 | 98 ms |
| **Longest path** | **Network simplex** | **2913 × 1430** | **294 ms** |

Those are single runs with ELK's merging of edges, which saved about 600 pixels of width. But it merges at both ends, and in
the first screenshot unrelated views hung on one line. Each box now has one outlet, so a line has one source.

No setting makes the whole readable at 1280 × 800: fitted, its names are 4 pixels high. So it opens at a readable size
with a small map, and a migration, a neighbourhood or a column's lineage gets a layout of its own, in about 50 ms.

## What watching costs
Every command first has the log confirm the coordinator, which is a flush on each voter. Reasoned, not measured: that is too
much for pages, scrapes and probes that ask all day. So `vitals` skips it, and may be stale for as long as a deposed
coordinator takes to notice.

On an idle cluster, the three nodes took 2.0 s of CPU in 15 s with no page open and 1.7 s with one, so the difference is
below the noise. No file of the log changed in either. Starting the server adds 6 to 39 ms to a node's start, after SQL is
served. A scrape takes 8 ms and is 30 kB.

Progress between checkpoints is a separate field, `unsaved_work`. Adding it to `work` would have made that go back at a
failover, and `work` is how one sees that finished steps are not redone.

## A token and no cookie
Reasoned only. A browser sends a cookie to every port of a host, and unasked. A token in the tab's own storage has neither
fault, at the price of a login for each tab. On loopback there is no login at all, so the checks of `Origin`, `Host` and the
content type are all there is; `ConsoleIT` attacks them from a real browser.

## What looking at it found
- Three of the four backfilled views stayed at 0%, and the bar ended at 58%. We first blamed the estimate, and then feared a
  wrong answer, but `verify` found all 241 views right. Writes were counted only for stores with a fill of their own, and
  not for those that are filled by what their inputs pass on. Rows are now counted for them. Their disk still is not.
- Every view had 0 rows. The sampler threw on a key that ends before the bit that parts it from the next, and the
  coordinator took a failed survey for an empty one without a word. Estimates use the same sampler. It is mended, and a
  failure is logged. The browser test had accepted any digit as a size.
