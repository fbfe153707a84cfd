# Backups as files

## The problem
A text backup passes through one client, and starts over whenever its point is lost. At 3 billion rows that is two hours without a restart.

## Decisions
| Question | Chosen | Rejected, and why |
|---|---|---|
| What is copied? | Each run of a base table, as a file of its own, through its checksums | A shard's whole files, which also hold the views' runs |
| At which point? | A pinned frontier, as for text. Runs on the heap are written out too | A checkpoint, which lacks the last acknowledged writes |
| How is a run known again? | By a hash of its file's name, length and checksum, and its place there. All replicas agree on those | By its contents, which would have to be read from the node's disk each time |
| How do backups share runs? | Hard links, each checked first, so that damage is not handed on | One pool for all backups, which needs a collector of garbage and a lock |
| Restoring | Each node merges one old shard's runs, and writes the rows as loads, behind the same gate as text | Attaching the files, which needs the same shards and slots, and a second way into a checkpoint |

## Measured
`parcels`, 10M rows, three nodes and the client on four cores of a busy machine, once. Seconds:

| | Text | Files | Files, after an earlier one |
|---|--:|--:|--:|
| Backup | 10.1 | 2.8 | 2.1 |
| MB added | 136 | 129 | 1 |
| Restore into nine shards, without views | 41.7 | 28.0 | |

Loading the same rows took 29.8 s, so a restore is as quick as a load. S3 is not built.
