# Avro is read into JSON's trees

**The problem.** Sources read only JSON, so a team whose topics are Avro needed a second connector. An independent test (model-run) ranked that third among the things that block adoption.
The JSON path has over 9,000 lines on keys, tombstones, large values, repeats, snapshots and rejects. None of that should be written twice.

## Where the formats meet

| Option | Why, or why not |
|---|---|
| Turn each record into Connect's JSON as it is polled | Nothing else would change. But each record would carry its schema, of several KB, through buffers that are sized in bytes, and be printed and parsed again |
| Decode straight into rows | The least work for each record. But Debezium's logic reads `source`, `transaction`, `before` and three more topics as trees, and all of it would have a twin |
| **Decode into the same tree, with a schema in Connect's form** | Chosen. `Documents` is all that differs: parse, "is it large", and "show it" |

The first two were judged on paper, and not built. Avro's logical types become numbers and text in the tree, and Debezium's own encodings stay as JSON has them.
Leaving both to the schema was the first plan. It fails for a decimal within a document, which would be Base64, and for a union, whose branch the schema cannot know.

## Why not Avro's own reader

Apache Avro parses the schemas and decodes the primitives. `GenericDatumReader` is not used, as its limits are system properties, for the whole process. A record's size bounds nothing:

| Bytes | Schema | Tree |
|---|---|---|
| 6 | An array of nulls | 2 billion nodes |
| 0 | 60 records, each with two of the one before | 2^60 nodes |
| 1 for each item | An enum with a symbol of 100 KB | 100 KB each, once it is printed |

So `AvroTree` counts parts as it makes them, against the limits that `LargeTrees` has for JSON. Only decoding tells whether a record is large, so the first try has the small limit, and its tree is kept if it fits.

## A schema that the registry lacks

Garbage that begins with a zero names some schema. So does a good record, when the registry is the wrong one, was restored, or is a replica that lags. Both get error 40403.
Rejecting it would send a whole topic to `rejects` after a typo in `url`. A time of grace only narrows that. So the source stops, and `reject-unknown-schemas` lets one who has looked go on.
Every other failure, a refused login too, is `retrying`: a stop gives up the fill of a new column, and a first reading through Debezium may pass over it.

Schemas are cached for one run, within one bound for the node. A cache that outlived runs would go on through an outage, but would misread records for ever after a registry was set up anew and gave its ids out again.

## What the real programs showed

Maven Central has Apicurio Registry 2.3.1 as an archive that runs, and its serializers and converter 2.6.13. Confluent's are not there, and conda-forge has no Karapace. So the settings demanded of Confluent's converter
come from its issue tracker, and are untested.

- **Apicurio's converter sends a column's default for NULL,** and no setting changes that in 2.6.13. The first run of `AvroIT` found it: the comparison with the origin stopped the first copy.
  In the stream the wrong row would have landed first. The source now stops at the schema. We had guessed that this fork had Confluent's switch, as it has the field for it.
- A key's bytes hold its schema's id. When a sink's key goes from `int` to `bigint`, the old key's tombstone and the new row decode to the same number. A copy sends tombstones last, which would have deleted every row at a consumer. Keys of another schema now go first.

## By hand, on three nodes

| Trial | Result |
|---|---|
| 500,000 upserts and tombstones of two schemas at 6,000 a second, a quarter of them on 50 keys, through a view and a sink in Debezium's envelope into a second source. The coordinator was killed three times, once with the registry frozen | Both tables had the producer's count and sum, and the second equalled the view |
| The same records as Avro and as JSON without schemas, in six sources at once, on a crowded machine | The source's thread took 7.96, 8.08 and 7.96 s of processor time for Avro, and 7.90, 7.89 and 7.79 s for JSON. The tables were equal |
| An `apply` at each step of a rolling upgrade from 0.5 | Refused until the upgrade had finished. A coordinator of 0.5 says only that it does not know `avro` |

Two things were mended after that. While the registry was frozen, the source said `streaming` for ten seconds of every eleven, so a run now asks the registry first.
And ten bytes that claimed a billion items cost over a second each, as the tree was made up to the limit. A block's count is now judged before its items.

## What is missing

Ids in headers; OAuth and client certificates for the registry; subjects that are not named after their topics, for `import` and sinks.

Protobuf was not begun. It would be a third kind of `Documents`, and could share `RegistryApi`. A registry gives its schemas as `.proto` text, which `protobuf-java` does not parse,
and proto3 sends a zero and an absent field alike, so Debezium's NULLs need their own demands on the converter.
