package dev.shunt.sources.sink;

import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The changes since the last commit: whole transactions of the other system, and then perhaps part of one. */
final class PendingChanges {
    private static final int DUE_AT_BYTES = 2 << 20;
    private static final Duration DUE_AFTER = Duration.ofMillis(100);

    /** What a change takes in the heap beyond its bytes. For narrow rows it is most of the total. */
    private static final int OVERHEAD_BYTES = 64;

    private record Key(StoreId table, ByteBuffer key) {
        static Key of(RowChange change) {
            return new Key(change.table(), ByteBuffer.wrap(change.key()));
        }
    }

    private record Count(int rows, int rejects, long bytes) {}

    private final long maxTransactionBytes;
    private final List<RowChange> changes = new ArrayList<>();
    /** Most batches are never read, so this is built on demand. */
    private final Map<Key, RowChange> latest = new HashMap<>();

    private int indexed;
    private int rejects;
    private long bytes;
    private long firstChangeAt;
    private Count whole = new Count(0, 0, 0);

    PendingChanges(long maxTransactionBytes) {
        this.maxTransactionBytes = maxTransactionBytes;
    }

    void add(RowChange change) {
        bytes += change.key().length + change.row().length + OVERHEAD_BYTES;
        if (bytes - whole.bytes > maxTransactionBytes) {
            throw Halt.stopped(("the next transaction takes over %d bytes, which is the most that commits as one;"
                            + " give the nodes more memory, or run shunt reset-source")
                    .formatted(maxTransactionBytes));
        }
        if (changes.isEmpty()) {
            firstChangeAt = System.nanoTime();
        }
        changes.add(change);
    }

    void addReject(RowChange change) {
        add(change);
        rejects++;
    }

    void endTransaction() {
        whole = new Count(changes.size(), rejects, bytes);
    }

    boolean isEmpty() {
        return changes.isEmpty();
    }

    boolean isDue() {
        return whole.bytes >= DUE_AT_BYTES
                || (whole.rows > 0 && System.nanoTime() - firstChangeAt > DUE_AFTER.toNanos());
    }

    List<RowChange> wholeTransactions() {
        return changes.subList(0, whole.rows);
    }

    int wholeRejects() {
        return whole.rejects;
    }

    List<RowChange> upsertsOf(StoreId table) {
        return changes.stream()
                .filter(change -> change.table().equals(table) && !change.deletes())
                .toList();
    }

    /** The last change of the same key as this one. */
    Optional<RowChange> latestLike(RowChange change) {
        for (; indexed < changes.size(); indexed++) {
            latest.put(Key.of(changes.get(indexed)), changes.get(indexed));
        }
        return Optional.ofNullable(latest.get(Key.of(change)));
    }
}
