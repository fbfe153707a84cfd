# A folder without a base may undo only its author's migrations

**Problem.** Git ignores a folder's [base](merging-edits.md), so every fresh checkout has none, and takes the place of the whole graph.
With `--yes` one dropped a colleague's view, exited with 0, and warned once the migration was live.

| Option | Outcome |
|---|---|
| Refuse every undoing without a base | One person who applies folder after folder, as the referee and the benchmark do, would need a flag. The contract says that they need none |
| Refuse any edit of a definition that somebody else wrote last | Exact, but it refuses the first edit of anybody who did not make the graph, also right after a restore |
| **Refuse what undoes another author's words** | Chosen |

The author is the login, or without logins the name that the command sends. The guess that used to decide only the warning now decides a
refusal, so it was made stricter. It counts words, where it had sets of them; an edit that only moved words counts as undone by any
later one; and neither age nor being the first migration excuses a drop. Migrations before the author's own last edit of a definition do not count.

A third text in the same place, as `n > 3` after `n > 1` became `n > 2`, was refused at first. That stopped people who edit one filter in turns, and is now only warned of.
Creating a table that somebody dropped is let through, as it brings no row back. Holds are not: a script that holds and promotes would get round the rule.

It still takes a different text for a view that a colleague has just created for an edit of that view. Only a base can tell the two apart.
Four test classes and the simulation's operator had several authors replace whole graphs on purpose, and now pass `--overwrite`.
