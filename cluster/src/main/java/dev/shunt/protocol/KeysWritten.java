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
        var bounds = new KeyBounds.Builder();
        var hashes = new long[changes.rows()];
        int row = 0;
        ChangeBlock.Cursor change = changes.cursor();
        for (boolean more = change.next(); more; ) {
            // A statement's changes lie together, and only the least and the greatest of their keys are copied.
            ChangeBlock.Cursor least = changes.at(change.offset());
            ChangeBlock.Cursor greatest = changes.at(change.offset());
            int table = change.table();
            for (; more && change.table() == table; more = change.next()) {
                hashes[row++] = change.keyHash();
                if (change.compareKeyTo(greatest) > 0) {
                    greatest.moveTo(change.offset());
                } else if (change.compareKeyTo(least) < 0) {
                    least.moveTo(change.offset());
                }
            }
            bounds.add(new StoreId(table), least.key());
            bounds.add(new StoreId(table), greatest.key());
        }
        return new KeysWritten(bounds.build(), Optional.of(hashes));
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
