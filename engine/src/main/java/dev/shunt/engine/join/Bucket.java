package dev.shunt.engine.join;

import dev.shunt.engine.row.Change;
import dev.shunt.engine.row.KeyMap;
import dev.shunt.engine.row.RowScan;
import dev.shunt.storage.StateReader;
import dev.shunt.value.LongValues;
import java.util.ArrayList;
import java.util.List;

/**
 * One side's rows for one join key, to be gone through many times. They are read only as far as someone asks, and only
 * so many, or so many bytes, are kept: the rest of a hot key is read again each time.
 */
final class Bucket implements AutoCloseable {
    static final int KEPT_ROWS = 4096;
    private static final long KEPT_BYTES = 16 << 20;
    static final Bucket EMPTY = of(new ArrayList<>());

    record Copies(Object[] row, long count) {}

    private final List<Copies> kept;
    private final Reader reader;
    private boolean complete;
    private long longBytes;

    /** The position of the first row that is not kept, once that is known. */
    private byte[] restAt;

    private RowScan loading;

    private Bucket(List<Copies> kept, Reader reader, byte[] restAt) {
        this.kept = kept;
        this.reader = reader;
        this.restAt = restAt;
        this.complete = reader == null;
    }

    static Bucket of(List<Copies> rows) {
        return new Bucket(rows, null, null);
    }

    static Bucket of(Copies row) {
        List<Copies> rows = new ArrayList<>(1);
        rows.add(row);
        return of(rows);
    }

    /** The given rows, and the stored ones from {@code restAt} on. */
    static Bucket startingWith(List<Copies> rows, Side side, StateReader state, byte[] key, byte[] restAt) {
        return new Bucket(rows, new Reader(side, state, key, List.of()), restAt);
    }

    /** The stored rows, but for those that the changes put there. */
    static Bucket untouchedBy(List<Change> changes, Side side, StateReader state, byte[] key) {
        return new Bucket(new ArrayList<>(), new Reader(side, state, key, changes), null);
    }

    Cursor cursor() {
        return new Cursor();
    }

    boolean isEmpty() {
        try (Cursor cursor = cursor()) {
            return cursor.next() == null;
        }
    }

    private void loadOne() {
        if (loading == null) {
            loading = reader.open(reader.key);
        }
        Copies next = reader.next(loading);
        if (next == null) {
            complete = true;
            close();
        } else if (kept.size() < KEPT_ROWS && longBytes < KEPT_BYTES) {
            kept.add(next);
            longBytes += LongValues.bytesIn(next.row());
        } else {
            restAt = loading.position();
            close();
        }
    }

    @Override
    public void close() {
        if (loading != null) {
            loading.close();
            loading = null;
        }
    }

    final class Cursor implements AutoCloseable {
        private int index;
        private RowScan rest;

        /** The next row, or null after the last. */
        Copies next() {
            if (index == kept.size() && !complete && restAt == null) {
                loadOne();
            }
            if (index < kept.size()) {
                return kept.get(index++);
            }
            if (complete) {
                return null;
            }
            if (rest == null) {
                rest = reader.open(restAt);
            }
            return reader.next(rest);
        }

        @Override
        public void close() {
            if (rest != null) {
                rest.close();
            }
        }
    }

    private static final class Reader {
        private final Side side;
        private final StateReader state;
        private final byte[] key;
        private final List<Change> changes;
        private KeyMap<Change> added;

        Reader(Side side, StateReader state, byte[] key, List<Change> changes) {
            this.side = side;
            this.state = state;
            this.key = key;
            this.changes = changes;
        }

        RowScan open(byte[] from) {
            if (added == null && !changes.isEmpty()) {
                added = new KeyMap<>();
                for (Change change : changes) {
                    if (change.after() != null) {
                        added.putIfAbsent(change.position(), change);
                    }
                }
            }
            return side.layout.scan(state, RowScan.Range.within(key, from));
        }

        Copies next(RowScan scan) {
            while (scan.next()) {
                Change change = added == null ? null : added.get(scan.position());
                long count = scan.count() - (change == null ? 0 : change.count());
                Object[] row = count == 0 ? null : side.row(scan.row());
                if (row != null) {
                    return new Copies(row, count);
                }
            }
            return null;
        }
    }
}
