# After an edit, a source's table is unsafe until proven

## The problem
An independent test (model-run) of 0.6 found ten edits after which a source said `streaming` over a wrong table. The swap casts the stored rows, and the source went on
from its position unless a rule said otherwise. There were three such rules: a column that had rounded, a cast to text, and PostgreSQL's new key. Each had holes, as a cast
of what was stored is not a reading of the origin's text.

## Options
| Option | Why not, or why |
|---|---|
| A rule for each find | The next pair of types is the next bug |
| Have the migration test that each stored value prints back as it was | It mends `'007'` to `INT`, but not the way back, where the origin's text is no longer here |
| Keep in the position the types under which the rows were read, and compare at each start | `TEXT` to `INT` and back, while the source is stopped, looks like no edit |
| Note for each value whether it had its usual spelling | It would spare `INT` to `TEXT` the reading, but costs a formatting of each value, and no existing table has the notes |
| **A list of proven edits. The swap marks the columns of any other, and only a reading takes the mark away** | Chosen: `ProvenEdits` |

The mark is the one that 0.6 used for a cast to text, the least resolution in `InexactColumns`. So no format changes, it outlasts resets and restores, and a column outside
the key is read beside the stream. A mark in the key makes the reading a replacement. A new envelope makes all columns count as just added, which deletes no row: a topic
that changed its format in mid-life has old records that the new envelope cannot read.

## The swap does not wait for the reading
We wanted the reading before the swap. A new key lives in a store that the dataflow derives from the old table until the swap, and a converted column in a slot that the
old version's writes leave empty. A source can write to neither, and a table that two writers build needs another cut-over. So the reading follows the swap, and lands in one
commit. Meanwhile the table has the migration's cast of a state that the origin had, and the source is `copying`. What the swap must not do is begin a reading that cannot end, so
admission asks the brokers, for `plan`, `apply` and `revert` alike (`TopicHistory`).

`--allow-data-loss` lets such an edit pass, and the source then stops until a reset. Without that way out, a topic with a week's retention whose ids begin to have letters could never be followed again.

## What it costs
- An edit that was instant now takes a reading of the table: any cast to or from text, a float, `CHAR`, `UUID` or JSON, `DATE` to `TIMESTAMP`, and `NUMERIC(p, s)` to `NUMERIC`. It is in no estimate or budget.
- If the column is in the key, or a topic's table gets other key columns, all the source's tables wait for that reading.
- On a topic that has lost its oldest records those edits are refused. 0.6 took `INT` to `TEXT` and a new key there.

## The test
`RandomSourceEditsIT` draws edits, reverts, resets and kills under writes, for PostgreSQL, a topic and Debezium. After each step a second cluster declares the table so from the start,
and the two must be equal unless the source has stopped.
