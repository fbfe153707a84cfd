# Tables without a key, and schemas

**Problem.** Half the tables of five public projects have no primary key, and most of their names have a schema.

**Options** for a table without a key, which were reasoned and not measured.
- *The whole row is the key, with a count.* An insert would have to read, so ingest could no longer be blind, and adding a column would change every key.
- *A sequence.* It needs the coordinator before the rows can be cut into shards.
- *A hidden UUID, drawn by the session.* Chosen. Nothing below the session knows that the table is special. A backup keeps the
  ids, so loading a part twice is as harmless as for any table. It costs 16 bytes a row, and a client's repeated insert is a second row.

**Schemas** are part of the name, as `held.` already was, and have no state of their own. A dbt relation still loses its schema unless it
needs it to differ from another or asks to keep it. Always keeping it would have renamed every view of the projects that are live.
