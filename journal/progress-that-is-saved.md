# Progress that is saved

## The problem
The coordinator did not know what a checkpoint held of a backfill. It counted the rows that epochs had reported, though a checkpoint holds only saved ranges.
Four bugs came of that: [K37](bugs/planned-stop-read-rows-again.md), [K38](bugs/finished-before-it-was-saved.md),
[K39](bugs/close-failovers-kept-nothing.md) and [K40](bugs/too-few-redone-rows.md).

## The design
- `OpenRanges` follows the epochs' orders as each node does, and so knows which reported rows may still be in an open range. It lasts as long as the generation.
- A checkpoint records the rows that are kept, and those that are open. Reports are made from the ledger alone.
- After each epoch that read rows, `RecordScans` logs the scans' positions and what was read again. A checkpoint is cut only once that has committed.
- `ScanWindow` pauses scans that are too far ahead of the last recorded checkpoint.

The nodes' messages did not change, so all but the ledger's counts works beside nodes of `b213ac10`. The price is that rows which the closing epoch
reports count as open for one range more, though nearly all of them are saved.

## What was tried
The figures are of `ResumeTest`, in simulation. Its coordinator dies four times, 3 s into each scan, and a checkpoint takes 2 s.

| Option | Result |
|---|---|
| As before | 1,200 of 1,204 rows were read again |
| A generation that resumes reads one range of 1 s, and waits for its checkpoint | 786 of 786. We had guessed that this would save something, but 1.3 s and a checkpoint outlast the generation |
| All first ranges last 0.5 s, and scans pause at their end | Under half. But every migration then waits for a whole checkpoint |
| **The same, and they pause 0.25 s later** | Under half. A quick checkpoint costs no pause |

Not tried: attaching a backfill only once a checkpoint has its whole scan, which adds a checkpoint to each stage of a deep graph; and going on from
a checkpoint that was flushed but never recorded. Only that would help a generation that is shorter than a checkpoint.
