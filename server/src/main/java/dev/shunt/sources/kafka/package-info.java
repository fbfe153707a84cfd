/** Kafka topics of JSON or Avro, plain or in Debezium's envelope. Offsets are kept in Shunt's log, and never in Kafka. */
package dev.shunt.sources.kafka;
