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
