package dev.shunt.ledger;

import dev.shunt.database.CommitPoint;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.WritePart;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.nio.LongBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;

/** Hashes of the keys written lately, to refuse a write that was worked out from rows which have changed since. */
final class RecentKeys {
    private static final int KEYS_KEPT = 1 << 20;
    private static final int PIECES_KEPT = 1 << 16;

    record Written(long position, long[] keys) {}

    private final ArrayDeque<Written> written;
    private long keyCount;

    RecentKeys(List<Written> saved) {
        written = new ArrayDeque<>(saved);
        keyCount = saved.stream().mapToLong(piece -> piece.keys.length).sum();
    }

    List<Written> save() {
        return List.copyOf(written);
    }

    void add(CommitPoint point, ChangeBlock changes) {
        var keys = LongBuffer.allocate(changes.rows());
        changes.forEach(change -> keys.put(WritePart.keyHash(change.table(), change.key())));
        add(point, keys.array());
    }

    void add(CommitPoint point, long[] keys) {
        written.add(new Written(point.position(), keys));
        keyCount += keys.length;
        while (written.size() > 1 && (keyCount > KEYS_KEPT || written.size() > PIECES_KEPT)) {
            keyCount -= written.remove().keys.length;
        }
    }

    /** A read from further back than is remembered counts as a conflict. */
    boolean conflictsWith(WritePart.Conditions conditions) {
        if (conditions.keysRead().length == 0 || written.isEmpty()) {
            return false;
        }
        var readAt = new Long2LongOpenHashMap(conditions.keysRead().length);
        readAt.defaultReturnValue(Long.MAX_VALUE);
        for (int i = 0; i < conditions.keysRead().length; i++) {
            long key = conditions.keysRead()[i];
            readAt.put(key, Math.min(readAt.get(key), conditions.readAt()[i]));
        }
        long earliest = Arrays.stream(conditions.readAt()).min().orElseThrow();
        for (Written piece : written.reversed()) {
            if (piece.position <= earliest) {
                return false;
            }
            for (long key : piece.keys) {
                if (readAt.get(key) < piece.position) {
                    return true;
                }
            }
        }
        return written.getFirst().position > earliest + 1;
    }
}
