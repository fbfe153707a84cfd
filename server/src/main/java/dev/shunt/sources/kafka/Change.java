package dev.shunt.sources.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ContainerNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.shunt.sources.kafka.Documents.Document;
import dev.shunt.sources.sink.LargeTrees;
import dev.shunt.sources.sink.Unreadable;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;

/** A record of one of Debezium's tables, and where it belongs in the origin's history. */
record Change(ConsumerRecord<byte[], byte[]> record, Document value, Kind kind) {
    /** A run's id is a UUID of version 7, which begins with the time of its start. */
    private static final Pattern TIMED = Pattern.compile("(\\p{XDigit}{8})-(\\p{XDigit}{4})-7");

    sealed interface Kind {}

    /**
     * A change from the origin's log.
     *
     * @param place its own in that log, which rises within its transaction, though several may share one
     * @param order its number among its transaction's changes of its table, from 1. It is 0 if no end counts it
     */
    record Logged(String transaction, LogPoint point, long place, long order) implements Kind {}

    /** @param readMillis by the connector's clock */
    record SnapshotRow(long readMillis) implements Kind {}

    /** A row of an incremental snapshot, which is as new as the changes around it. */
    record Refreshed() implements Kind {}

    record Tombstone() implements Kind {}

    record Garbage(Unreadable why) implements Kind {}

    static Change of(ConsumerRecord<byte[], byte[]> record, RecordDecoder decoder) {
        var value = new Document(MissingNode.getInstance(), MissingNode.getInstance());
        try {
            value = decoder.isLarge(record)
                    ? LargeTrees.inTurn(() -> hollowed(decoder.parse(record.value())))
                    : decoder.parse(record.value());
            return new Change(record, value, kindOf(value.payload()));
        } catch (Unreadable why) {
            return new Change(record, value, new Garbage(why));
        }
    }

    /** A change may wait for long, so that of a large tree keeps its rows' arrays and objects empty. */
    private static Document hollowed(Document value) {
        for (String row : List.of("before", "after")) {
            for (JsonNode field : value.payload().path(row)) {
                if (field instanceof ContainerNode<?> container) {
                    container.removeAll();
                }
            }
        }
        return value;
    }

    /** With all that its rows hold. It is for work that runs {@link LargeTrees#inTurnIf}. */
    Document wholeValue(RecordDecoder decoder) {
        return decoder.isLarge(record) && !(kind instanceof Garbage) ? decoder.parse(record.value()) : value;
    }

    /** By the connector's clock, unless the brokers stamp the topic's records. */
    long sentMillis() {
        return record.timestamp();
    }

    /** By the origin's clock. */
    long writtenMillis() {
        return source().path("ts_ms").asLong();
    }

    boolean isOf(Ends.End end) {
        return kind instanceof Logged logged && logged.transaction.equals(end.transaction());
    }

    JsonNode source() {
        return value.payload().path("source");
    }

    String operation() {
        return value.payload().path("op").asText();
    }

    /** It is new at each start of the connector. Older releases of Debezium do not send it. */
    Optional<String> run() {
        return Optional.ofNullable(record.headers().lastHeader("__debezium.context.runId"))
                .map(Header::value)
                .map(bytes -> new String(bytes, StandardCharsets.UTF_8));
    }

    /** By the connector's clock, or 0 if the id does not tell. */
    static long startOf(String run) {
        Matcher timed = TIMED.matcher(run);
        return timed.find() ? Long.parseLong(timed.group(1) + timed.group(2), 16) : 0;
    }

    private static Kind kindOf(JsonNode payload) {
        JsonNode source = payload.path("source");
        if (payload.isNull()) {
            return new Tombstone();
        } else if (!source.has("lsn") && !source.has("pos")) {
            throw new Unreadable("it is not a change from Debezium's connector for PostgreSQL, MySQL or MariaDB");
        }
        long place = source.path(source.has("lsn") ? "lsn" : "pos").asLong();
        if (payload.path("op").asText().equals("r")) {
            return source.path("snapshot").asText().equals("incremental")
                    ? new Refreshed()
                    : new SnapshotRow(payload.path("ts_ms").asLong());
        }
        JsonNode block = payload.path("transaction");
        String transaction = block.isObject()
                ? LogPoint.transactionOf(block.path("id").asText())
                : source.has("lsn")
                        ? source.path("txId").asText()
                        : source.path("gtid")
                                .asText("file=" + source.path("file").asText() + ",pos=" + place);
        return new Logged(
                transaction,
                LogPoint.ofChange(source, transaction),
                place,
                block.path("data_collection_order").asLong());
    }
}
