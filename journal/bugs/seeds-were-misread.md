# Seeds were passed over, cut short or trimmed (N-O1, N-O4)

**Found by** an independent test of the operator's and the team's tools (model-run).

| How it showed | Cause | Fix |
|---|---|---|
| `--base state/manifest.json` left an edited seed as it was, and made the models live | The old manifest's seeds were read from today's project | The manifest's checksum must match the file, or the one that a comment after the live view records. Otherwise the command asks for the old checkout |
| `AUT` and `AUS` both became `AU` in a `varchar(2)` | The view's `CAST` cuts | Each value is first read as an assignment would |
| The first column lost its leading spaces | Jackson's `SKIP_EMPTY_LINES` | Empty lines are dropped after parsing |
| By reading: such a base also passed over edits of sources and sinks | It found today's `shunt.toml` | A file that both share counts as an unknown base |

**Tests.** Three in `DbtProjectTest`, and one in `DeclarationsIT`. **Cost.** `plan --from` a bare manifest is refused once a seed has changed, and so is `--base` if an earlier release applied that seed.

## What the first fix missed
Found by an independent test of it (model-run).

G9: an earlier project without its CSV files found today's by `root_path`. Those need the checksum too. Test: `DbtProjectTest`.
