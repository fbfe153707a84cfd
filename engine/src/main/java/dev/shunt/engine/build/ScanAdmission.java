package dev.shunt.engine.build;

import java.util.HashMap;
import java.util.Map;

/**
 * Lets a scan begin only once there is room for the copies that it will load. If all began at once, none of their copies would fit, and
 * each fact would cost a probe for each lookup. A migration can always begin one. Safe from any thread.
 */
final class ScanAdmission {
    /** Copies that are this much smaller than the room do not wait for a long scan's end. */
    private static final int NEGLIGIBLE_PART = 1_000;

    private final long mostBytes;
    private final Map<Integer, Long> bytesByMigration = new HashMap<>();
    private long bytes;

    ScanAdmission(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    synchronized boolean tryAdmit(int migration, long expectedBytes) {
        if (!hasRoomFor(expectedBytes) && bytesByMigration.containsKey(migration)) {
            return false;
        }
        add(migration, expectedBytes);
        return true;
    }

    synchronized boolean hasRoomFor(long expectedBytes) {
        return expectedBytes <= mostBytes / NEGLIGIBLE_PART || expectedBytes <= mostBytes - bytes;
    }

    synchronized void leave(int migration, long expectedBytes) {
        add(migration, -expectedBytes);
    }

    private void add(int migration, long more) {
        bytes += more;
        bytesByMigration.merge(migration, more, Long::sum);
        bytesByMigration.remove(migration, 0L);
    }
}
