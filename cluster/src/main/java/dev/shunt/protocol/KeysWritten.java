package dev.shunt.protocol;

import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Optional;

/**
 * What the log knows of the keys that a transaction wrote.
 *
 * @param hashes a {@link WritePart#keyHash} of each; without them, every key within the bounds counts as written
 */
public record KeysWritten(List<KeyBounds> bounds, Optional<long[]> hashes) {
    public static KeysWritten of(ChangeBlock changes) {
        var keys = new Builder(changes.rows());
        changes.forEach(keys::add);
        return keys.build(true);
    }

    public List<StoreId> tables() {
        return bounds.stream().map(KeyBounds::table).toList();
    }

    public int hashCount() {
        return hashes.map(all -> all.length).orElse(0);
    }

    public boolean overlaps(KeyBounds other) {
        return bounds.stream().anyMatch(other::overlaps);
    }

    public static final class Builder {
        private final KeyBounds.Builder bounds = new KeyBounds.Builder();
        private final int mostHashes;
        /** Null once there are too many. */
        private LongArrayList hashes = new LongArrayList();

        public Builder(int mostHashes) {
            this.mostHashes = mostHashes;
        }

        public void add(RowChange change) {
            bounds.add(change.table(), change.key());
            if (hashes == null || hashes.size() == mostHashes) {
                hashes = null;
            } else {
                hashes.add(WritePart.keyHash(change.table(), change.key()));
            }
        }

        public KeysWritten build(boolean withHashes) {
            return new KeysWritten(
                    bounds.build(),
                    Optional.ofNullable(hashes).filter(_ -> withHashes).map(LongArrayList::toLongArray));
        }
    }
}
