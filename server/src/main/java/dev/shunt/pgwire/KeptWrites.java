package dev.shunt.pgwire;

import dev.shunt.memory.MemoryAccount;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.IdentityHashMap;

/** What one connection keeps of its writes, within one share of the heap. */
final class KeptWrites {
    private final MemoryAccount account;
    private final IdentityHashMap<Object, Long> bytesByHolder = new IdentityHashMap<>();
    private long keptBytes;

    KeptWrites(MemoryAccount account) {
        this.account = account;
    }

    void keep(Object holder, long bytes) {
        if (!tryKeep(holder, bytes)) {
            throw refusal();
        }
    }

    /** True also if it is kept already. */
    boolean tryKeep(Object holder, long bytes) {
        if (!bytesByHolder.containsKey(holder) && resize(keptBytes + bytes)) {
            bytesByHolder.put(holder, bytes);
        }
        return bytesByHolder.containsKey(holder);
    }

    /** Does nothing for what is not kept. */
    void release(Object holder) {
        Long bytes = bytesByHolder.remove(holder);
        if (bytes != null) {
            var _ = resize(keptBytes - bytes);
        }
    }

    void releaseAll() {
        bytesByHolder.clear();
        var _ = resize(0);
    }

    static SqlException refusal() {
        return new SqlException(
                SqlState.OUT_OF_MEMORY,
                "out of memory to keep this write: the prepared writes on this node hold their share of its heap. Close some, or prepare shorter ones");
    }

    private boolean resize(long bytes) {
        boolean fits = account.tryResize(bytes);
        keptBytes = fits ? bytes : keptBytes;
        return fits;
    }
}
