# C4: one Kafka record of many small objects ended every coordinator

**Found by** an independent test of clients and connectors (model-run), at `19af1615`. `b213ac10` has it too.

**How it showed.** A gzipped record of 25 MB of `{"a":1}` ended each node of 1 GB that came to read it. Twelve sources with records of 0.9 MB ended a node at each start.

**Cause.** Limits went by a record's bytes. Jackson's tree takes 25 times as much, a `JSONB`'s as much again, and nothing counted either.

**Fix.** `LargeTrees` counts a text's parts before it is parsed. One of over 10,000 is parsed in turn with all other sources', PostgreSQL's too, and its value is packed before the turn ends.
A Debezium change that waits for its transaction keeps no such tree, and is parsed again as it is written. A text of over a million parts, or more on a large heap, is unreadable.

**Test.** `ManySourcesIT.soDoThoseWhoseRecordsHaveManySmallParts`.

**Cost.** Such records use one core between them. One that is too large is unreadable even if its large field is not followed.
