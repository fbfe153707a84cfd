package dev.shunt.ledger;

import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.WritePart;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Predicate;

/**
 * The last change of each key that was written after a large load's commit, and that the load may have too. Say a COPY has row 7
 * in its last slice, and an INSERT of row 7 commits meanwhile. Reads show the INSERT at once, from the table's twin. In the table
 * itself the slice replaces it, so it is applied once more after that, before the table is read again.
 *
 * <p>Safety: applying a change again is harmless only while it is its key's last. So every later write must replace or remove it.
 */
final class Overwrites {
    /** The heap that an entry takes beyond its bytes. */
    private static final int ENTRY_OVERHEAD_BYTES = 200;

    private static final int MOST_BLOCK_BYTES = 512 << 10;

    private record Key(StoreId table, ByteBuffer bytes) {
        static Key of(RowChange change) {
            return new Key(change.table(), ByteBuffer.wrap(change.key()));
        }
    }

    private final SequencedMap<Key, RowChange> changes = new LinkedHashMap<>();
    private final LongOpenHashSet deleted = new LongOpenHashSet();
    private long bytes;

    Overwrites(Optional<List<RowChange>> saved) {
        saved.ifPresent(all -> all.forEach(this::put));
    }

    /** It shares their bytes, which may be a sixteenth of the heap. */
    Optional<List<RowChange>> save() {
        return Optional.of(List.copyOf(changes.values())).filter(_ -> !isEmpty());
    }

    boolean isEmpty() {
        return changes.isEmpty();
    }

    long bytes() {
        return bytes;
    }

    boolean deletes(long hash) {
        return deleted.contains(hash);
    }

    void put(RowChange change) {
        forget(changes.put(Key.of(change), change));
        bytes += sizeOf(change);
        if (change.deletes()) {
            deleted.add(hashOf(change));
        }
    }

    void removeKeyOf(RowChange change) {
        forget(changes.remove(Key.of(change)));
    }

    private void forget(RowChange old) {
        if (old != null) {
            bytes -= sizeOf(old);
            deleted.remove(hashOf(old));
        }
    }

    private static long hashOf(RowChange change) {
        return WritePart.keyHash(change.table(), change.key());
    }

    void removeKeys(long[] hashes) {
        if (!isEmpty()) {
            var unwanted = new LongOpenHashSet(hashes);
            removeIf(change -> unwanted.contains(hashOf(change)));
        }
    }

    void removeIf(Predicate<RowChange> unwanted) {
        changes.values().stream().filter(unwanted).toList().forEach(this::removeKeyOf);
    }

    ChangeBlock take(long mostRows) {
        var block = new ChangeBlock.Builder();
        for (long rows = 0; rows < mostRows && block.size() < MOST_BLOCK_BYTES && !isEmpty(); rows++) {
            RowChange next = changes.firstEntry().getValue();
            block.add(next);
            removeKeyOf(next);
        }
        return block.build();
    }

    private static long sizeOf(RowChange change) {
        return ENTRY_OVERHEAD_BYTES + ChangeBlock.Builder.sizeOf(change);
    }
}
