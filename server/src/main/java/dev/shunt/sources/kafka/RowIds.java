package dev.shunt.sources.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunt.value.Uuid;
import java.util.UUID;

/**
 * The hidden keys of a table that declares none. Each is its record's place, so a record that is read again replaces its
 * own row. Their first bit is set, which it is in none that a client's write is given.
 */
final class RowIds {
    private static final int PARTITION_BITS = 20;

    private final long topic;

    RowIds(String name, String id) {
        long hash = UUID.nameUUIDFromBytes((name + ' ' + id).getBytes(UTF_8)).getLeastSignificantBits();
        this.topic = Long.MIN_VALUE | hash << PARTITION_BITS;
    }

    Uuid of(int partition, long offset) {
        return new Uuid(topic | partition, offset);
    }

    static boolean isOfARecord(Object[] row) {
        return ((Uuid) row[row.length - 1]).high() < 0;
    }
}
