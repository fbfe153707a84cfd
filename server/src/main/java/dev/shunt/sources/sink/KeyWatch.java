package dev.shunt.sources.sink;

import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Tells another thread which of some keys the reader has left alone since the watch began. */
public final class KeyWatch implements AutoCloseable {
    private final StoreId table;
    private final Set<ByteBuffer> untouched = ConcurrentHashMap.newKeySet();
    /** For the others, the columns that every change has taken from the row as it was. */
    private final Map<ByteBuffer, List<Integer>> carried = new ConcurrentHashMap<>();

    private final Consumer<KeyWatch> onClose;

    KeyWatch(StoreId table, Collection<ByteBuffer> keys, Consumer<KeyWatch> onClose) {
        this.table = table;
        this.onClose = onClose;
        untouched.addAll(keys);
    }

    public boolean isUntouched(ByteBuffer key) {
        return untouched.contains(key);
    }

    /** For a key that is not untouched, the columns that are. */
    public List<Integer> untouchedColumnsOf(ByteBuffer key) {
        return carried.getOrDefault(key, List.of());
    }

    /** @param unchanged the columns whose values the change has left out */
    void note(RowChange change, List<Integer> unchanged) {
        if (change.table().equals(table)) {
            ByteBuffer key = ByteBuffer.wrap(change.key());
            if (untouched.remove(key)) {
                carried.put(key, unchanged);
            } else {
                carried.computeIfPresent(
                        key,
                        (_, columns) ->
                                columns.stream().filter(unchanged::contains).toList());
            }
        }
    }

    void noteTruncation(StoreId truncated) {
        if (truncated.equals(table)) {
            untouched.clear();
            carried.clear();
        }
    }

    @Override
    public void close() {
        onClose.accept(this);
    }
}
