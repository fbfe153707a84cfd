package dev.shunt.engine.store;

import dev.shunt.engine.row.Keys;
import dev.shunt.engine.row.RowScan;
import dev.shunt.storage.StateReader;
import java.util.Arrays;

/**
 * The rows in the own space of an index, a check or a ranking, whether in heads or spread. They are what has changed since
 * the store's segment was built, so a count may be negative.
 */
final class CountedEntries implements RowScan {
    private final MultisetLayout layout;
    private final Range range;

    /** Null if one head has all the range's rows. */
    private final StateReader.Entries entries;

    private KeyHead head;
    private boolean started;
    private int keyLength;
    private byte[] position;
    private long count;

    CountedEntries(MultisetLayout layout, StateReader state, Range range) {
        this.layout = layout;
        this.range = range;
        byte[] from = range.from();
        keyLength = layout.hasHeads ? Keys.lengthIfWhole(from, layout.keyWidth) : -1;
        boolean oneKey = keyLength > 0 && keyLength == range.prefix().length && Keys.startsWith(from, range.prefix());
        if (oneKey || (keyLength >= 0 && keyLength < from.length)) {
            byte[] key = Arrays.copyOf(from, keyLength);
            head = new KeyHead(key, state.get(layout.space, key));
        }
        entries = oneKey && !head.isSpread() ? null : state.scan(layout.space, range.prefix(), from);
    }

    /** For the one key of a head that is not spread. */
    CountedEntries(MultisetLayout layout, byte[] key, KeyHead head) {
        this.layout = layout;
        this.range = Range.within(key);
        this.entries = null;
        this.head = head;
        this.keyLength = key.length;
    }

    @Override
    public boolean next() {
        while (!nextInHead()) {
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

    private boolean nextInHead() {
        while (head != null && head.next()) {
            position = head.position();
            count = head.count();
            started = started || Arrays.compareUnsigned(position, range.from()) >= 0;
            if (started) {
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
