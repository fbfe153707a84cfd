package dev.shunt.pgwire;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.IdentityHashMap;
import java.util.Map;

/** One connection's prepared writes and their portals. They have a share of their own, so that readers cannot crowd ingest out. */
final class KeptWrites {
    private static final HeapShare SHARE = new HeapShare(Runtime.getRuntime().maxMemory() / 8);

    private final HeapShare.Account account = SHARE.open();
    private final Map<Object, Long> bytesByHolder = new IdentityHashMap<>();
    private long keptBytes;

    void keep(Object holder, long bytes) {
        if (!keepWithin(SHARE.limitBytes(), holder, bytes)) {
            throw refusal();
        }
    }

    /** For what may be given up. It leaves half of the share to what may not. */
    boolean keepIfSpare(Object holder, long bytes) {
        return bytesByHolder.containsKey(holder) || keepWithin(SHARE.limitBytes() / 2, holder, bytes);
    }

    /** Does nothing for what is not kept. */
    void release(Object holder) {
        Long bytes = bytesByHolder.remove(holder);
        if (bytes != null) {
            var _ = resize(keptBytes - bytes, SHARE.limitBytes());
        }
    }

    void releaseAll() {
        bytesByHolder.clear();
        var _ = resize(0, SHARE.limitBytes());
    }

    static SqlException refusal() {
        return new SqlException(
                SqlState.OUT_OF_MEMORY,
                "out of memory to keep this write: the prepared writes on this node may hold %d MB between them. Close some, or prepare shorter ones"
                        .formatted(SHARE.limitBytes() >> 20));
    }

    private boolean keepWithin(long limitBytes, Object holder, long bytes) {
        boolean fits = resize(keptBytes + bytes, limitBytes);
        if (fits) {
            bytesByHolder.put(holder, bytes);
        }
        return fits;
    }

    private boolean resize(long bytes, long limitBytes) {
        boolean fits = account.resize(HeapShare.beyondFree(bytes), limitBytes);
        keptBytes = fits ? bytes : keptBytes;
        return fits;
    }
}
