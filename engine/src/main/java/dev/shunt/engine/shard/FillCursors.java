package dev.shunt.engine.shard;

import dev.shunt.engine.row.Keys;
import dev.shunt.storage.ShardState;
import dev.shunt.storage.StateReader;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The fills' cursors. They are written to the shard's state in the epoch that applies what they scanned, so no
 * checkpoint has the one without the other. A finished fill's value is empty: a scan never stops at the least position.
 */
final class FillCursors {
    private final ShardState state;
    private final Map<Integer, FillCursor> cursors = new TreeMap<>();

    FillCursors(ShardState state) {
        this.state = state;
        try (StateReader.Entries entries = state.scan(SpaceReconciler.CURSORS, Keys.EMPTY, Keys.EMPTY)) {
            while (entries.next()) {
                byte[] value = entries.value();
                cursors.put(
                        ByteBuffer.wrap(entries.key()).getInt(),
                        value.length == 0 ? FillCursor.END : FillCursor.at(value));
            }
        }
    }

    FillCursor of(int fill) {
        return cursors.getOrDefault(fill, FillCursor.START);
    }

    void move(int fill, FillCursor cursor) {
        if (cursor.compareTo(of(fill)) <= 0) {
            throw new IllegalStateException("The scan of fill " + fill + " did not advance");
        }
        cursors.put(fill, cursor);
        state.put(SpaceReconciler.CURSORS, key(fill), cursor.finished() ? Keys.EMPTY : cursor.next());
    }

    void retain(Set<Integer> fills) {
        for (int fill : List.copyOf(cursors.keySet())) {
            if (!fills.contains(fill)) {
                cursors.remove(fill);
                state.delete(SpaceReconciler.CURSORS, key(fill));
            }
        }
    }

    private static byte[] key(int fill) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(fill).array();
    }
}
