# A reader could kill a node with many regular expressions

**How it showed.** One `SELECT` of 100 kB, with 4,000 patterns such as `(ab{90}){99}`, killed a node of 1 GB. So did a `plan` of such a view.

**Cause.** Each pattern is limited to 10,000 items, which compile to half a megabyte. A constant one was compiled once and kept, and nothing counted those.

**Fix.** All compiled patterns of a process share an eighth of the heap (`CompiledPatterns`). The oldest give up their programs, and compile them again at their next use. Nothing is refused, so live views and their answers are as before.

**Test.** `HostileReadersIT.manyLargeRegularExpressionsAreAnswered`.

**Cost.** Work that uses more than fits, which is 60 of the largest patterns or thousands of ordinary ones on such a node, compiles them for each row. That time counts against its limits, and it can be cancelled.
