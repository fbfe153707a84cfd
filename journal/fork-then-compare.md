# Fork, then compare

**Problem.** An independent study (model-run) planned the git histories of seven public dbt and SQL projects. Their edits built 9,092 stores of views that nobody had edited, and 697 of edited ones.
A reader was patched only if its input was a fork, and a store was a fork only if rules guessed that few of its rows would differ. They guessed from outlines, which change just when a formula above does.

## The design
A fork ends as the sum of its new edges, whatever the old ones meant. So any pairing is right, and nothing needs a proof.

| Old and new edges | The fork gets |
|---|---|
| Read the same stores, or their forks | One scan, of which only the rows that differ are sent |
| Read other stores | All the new rows, less a scan of its origin. They cancel in the sort |

`Predecessors` pairs stores by view, shape and the **provenance** of their keys, which is the base columns whose values reach them. Columns and accumulators are paired in the same way.
`ForkChoice` then follows the samples, and admission plans again without the forks in which most rows differ.

Gone are `Resemblance`, the rule for renumbered windows, the rule for lookups of replaced groups, and the comparison of outlines in `Predecessor`.
