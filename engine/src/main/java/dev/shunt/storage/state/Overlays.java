package dev.shunt.storage.state;

import dev.shunt.storage.run.Cursor;
import dev.shunt.storage.run.KeyRange;
import dev.shunt.storage.run.MergeCursor;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Reads a space through its chain of layers: overlays from the top down, then the base. An overlay must tell "deleted
 * here" from "look below", so it stores a deletion as an empty value, and every real value behind one extra byte.
 */
final class Overlays {
    private static final byte[] DELETED = new byte[0];

    private Overlays() {}

    /** What an overlay stores for a value, or for null. */
    static byte[] wrap(byte[] value) {
        if (value == null) {
            return DELETED;
        }
        byte[] stored = new byte[value.length + 1];
        System.arraycopy(value, 0, stored, 1, value.length);
        return stored;
    }

    static byte[] unwrap(byte[] stored) {
        return stored.length == 0 ? null : Arrays.copyOfRange(stored, 1, stored.length);
    }

    static byte[] get(LayerReader[] chain, byte[] key) {
        int base = chain.length - 1;
        for (int level = 0; level < base; level++) {
            byte[] stored = chain[level].get(key);
            if (stored != null) {
                return unwrap(stored);
            }
        }
        return chain[base].get(key);
    }

    static byte[][] getAll(LayerReader[] chain, List<byte[]> keys) {
        return getAll(chain, 0, keys);
    }

    private static byte[][] getAll(LayerReader[] chain, int level, List<byte[]> keys) {
        byte[][] values = chain[level].getAll(keys);
        if (level == chain.length - 1) {
            return values;
        }
        List<byte[]> missing = new ArrayList<>();
        IntArrayList places = new IntArrayList();
        for (int i = 0; i < values.length; i++) {
            if (values[i] == null) {
                missing.add(keys.get(i));
                places.add(i);
            } else {
                values[i] = unwrap(values[i]);
            }
        }
        byte[][] below = getAll(chain, level + 1, missing);
        for (int i = 0; i < below.length; i++) {
            values[places.getInt(i)] = below[i];
        }
        return values;
    }

    static Cursor cursor(LayerReader[] chain, KeyRange range) {
        List<Cursor> cursors = new ArrayList<>();
        int base = chain.length - 1;
        for (int level = 0; level < base; level++) {
            List<Cursor> sources = new ArrayList<>();
            chain[level].addCursors(range, sources);
            if (!sources.isEmpty()) {
                cursors.add(new Unwrapping(MergeCursor.of(sources)));
            }
        }
        chain[base].addCursors(range, cursors);
        return MergeCursor.of(cursors);
    }

    /** Nothing is ever removed from an overlay, so its source has no deletions of its own. */
    private static final class Unwrapping extends Cursor {
        private final Cursor source;

        Unwrapping(Cursor source) {
            this.source = source;
        }

        @Override
        public boolean next() {
            if (!source.next()) {
                return false;
            }
            boolean deleted = source.valueLength() == 0;
            show(source, deleted ? 0 : 1, deleted);
            return true;
        }

        @Override
        public void close() {
            source.close();
        }
    }
}
