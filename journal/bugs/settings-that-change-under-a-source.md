# Two settings could change under a running source

**Found by** an independent test of sources (model-run), as leads.

| | How it showed | Fix | Test |
|---|---|---|---|
| PostgreSQL's `bytea_output` | Bytes are followed as text. After a change of the setting, an update of a row with such a key added a second row | The position keeps the style that the server had at first, and each connection sets it | `ByteaOutputTest` |
| A topic's `cleanup.policy`, and its `delete.retention.ms` if that is lowered | It was read once in a run. If compaction was turned on later, the holes that it left were taken for those of Kafka's transactions | At a hole, the brokers are asked again | `TopicSettingsIT` |

**Cost.** One optional field in a position. Up to two requests a second for a topic that is written in transactions.
