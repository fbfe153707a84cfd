package dev.shunt.sources.sink;

import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Tells another thread which of some keys the reader has left alone since the watch began. */
public final class KeyWatch implements AutoCloseable {
    private final StoreId table;
    private final Set<ByteBuffer> untouched = ConcurrentHashMap.newKeySet();
    private final Consumer<KeyWatch> onClose;

    KeyWatch(StoreId table, Collection<ByteBuffer> keys, Consumer<KeyWatch> onClose) {
        this.table = table;
        this.onClose = onClose;
        untouched.addAll(keys);
    }

    public boolean isUntouched(ByteBuffer key) {
        return untouched.contains(key);
    }

    void note(RowChange change) {
        if (change.table().equals(table)) {
            untouched.remove(ByteBuffer.wrap(change.key()));
        }
    }

    void noteTruncation(StoreId truncated) {
        if (truncated.equals(table)) {
            untouched.clear();
        }
    }

    @Override
    public void close() {
        onClose.accept(this);
    }
}
