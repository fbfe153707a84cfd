# Merging a folder's edits with the live graph

**The problem.** `apply` made the live graph equal to a folder. With two analysts, the second apply silently undid the first,
and the refusal during a running migration even advised running it again later. A folder with only the tables dropped 241 views, and
was summed up as "241 metadata".

**What is merged.** One whole `CREATE` statement.

- *Files* would make every two edits of one file conflict, and many graphs are one file.
- *Lines*, as git merges, would put a definition live that nobody has read. Two clean hunks, a new filter and a new
  aggregate, give numbers that neither author saw.

**Where.** The client sends its edits, each with the text that it started from, and the coordinator merges. Merging in the
client looked simpler, and needs nothing new in the cluster. But a queued request must be merged again when its turn comes, perhaps after its client has gone.
It also made `revert N` free: that is the same merge, with the migration's edits reversed.

**What the base is.** The folder's own text, never the merged graph. With the merged graph as base, a colleague's view would be
in the base and not in the folder, and the next apply would drop it.

**Three things that were nearly wrong.**

- A command may end before its migration does: a hold, Ctrl-C, exit 5. Moving the base at once loses the edit if the hold is cancelled;
  never moving it makes the author's next edit conflict with their own. So the base notes the migration as pending, and the next command looks it up.
- The cluster does not learn of a table that is only reworded, so after "No changes" the base and the live text would differ
  and the next edit would be a false conflict. Such an edit stays an edit.
- The command line parses only the files that differ from the base, as parsing all of Larkspur's in a cold JVM cost about 0.35 s of CPU. A copied
  file would then enter the base unnoticed as a second definition, and deleting the copy would drop the view. So the coordinator parses the whole folder, and refuses that.

**A queued folder without a base.** Planned again as a whole, it would undo the very migration that it waited for, every time. Refusing it whenever
the two edit one view would turn the queue back into the old refusal. So it is given the graph that was live when it arrived as its base,
its own text wins for what it edits, and the history says what that replaced.

**Which drops need a flag.** Over twenty views and over half of the graph, but not counting renamed views, since any change of a
workload must be admitted without flags, nor those below a dropped table, which has taken `--allow-data-loss` already.

The code is in `merge`, `sql.text` and `cli.track`; [docs/teams.md](../docs/teams.md) describes the result.
