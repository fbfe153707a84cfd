package dev.shunt.engine.store;

import dev.shunt.engine.row.Keys;
import dev.shunt.storage.StateReader;
import java.util.Arrays;

/** Gives the rows in heads and those that are spread alike, and counts each as an entry. */
final class MultisetScan extends LimitedScan {
    private final MultisetLayout layout;
    private final Range range;

    /** Null if one head has all the range's rows. */
    private final StateReader.Entries entries;

    private KeyHead head;
    private int keyLength;
    private byte[] position;
    private long count;

    MultisetScan(MultisetLayout layout, StateReader state, Range range) {
        super(range.limit());
        this.layout = layout;
        this.range = range;
        byte[] from = range.from();
        keyLength = Keys.lengthIfWhole(from, layout.keyWidth);
        boolean oneKey = keyLength > 0 && keyLength == range.prefix().length && Keys.startsWith(from, range.prefix());
        if (oneKey || (keyLength >= 0 && keyLength < from.length)) {
            byte[] key = Arrays.copyOf(from, keyLength);
            head = new KeyHead(key, state.get(layout.space, key));
        }
        entries = oneKey && !head.isSpread() ? null : state.scan(layout.space, range.prefix(), from);
    }

    @Override
    public boolean next() {
        while (advance()) {
            if (stopsHere()) {
                return false;
            }
            countEntry();
            if (count > 0) {
                return true;
            }
        }
        return false;
    }

    private boolean advance() {
        while (!advanceInHead()) {
            if (entries == null || !entries.next()) {
                return false;
            }
            position = entries.key();
            keyLength = Keys.lengthOf(position, layout.keyWidth);
            if (keyLength < position.length) {
                count = Counts.of(entries.value());
                return true;
            }
            head = new KeyHead(position, entries.value());
        }
        return true;
    }

    private boolean advanceInHead() {
        while (head != null && head.next()) {
            position = head.position();
            count = head.count();
            if (entriesRead() > 0 || Arrays.compareUnsigned(position, range.from()) >= 0) {
                return true;
            }
        }
        return false;
    }

    @Override
    public byte[] position() {
        return position;
    }

    @Override
    public Object[] row() {
        return layout.row(position, keyLength);
    }

    @Override
    public long count() {
        return count;
    }

    @Override
    public void close() {
        if (entries != null) {
            entries.close();
        }
    }
}
