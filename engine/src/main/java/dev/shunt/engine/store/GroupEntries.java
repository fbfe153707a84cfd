package dev.shunt.engine.store;

import dev.shunt.engine.row.Keys;
import dev.shunt.engine.row.RowScan;
import dev.shunt.storage.StateReader;
import java.util.Arrays;

/** The keys of some groups and their whole records, whether those are stored or still lie in the segments. */
final class GroupEntries implements StateReader.Entries {
    private final GroupSegments segments;
    private final StateReader.Entries stored;
    private final byte[] prefix;
    private boolean takesStored = true;
    private byte[] storedKey;
    private byte[] key;
    private byte[] value;

    GroupEntries(GroupSegments segments, int space, StateReader state, RowScan.Range range) {
        this.segments = segments;
        this.prefix = range.prefix();
        segments.seek(range.start());
        byte[] first = segments.nextKey(prefix);
        if (first != null && Arrays.compareUnsigned(first, range.start()) < 0) {
            // The range starts among the values of a group, and so after its key.
            segments.pass(first);
        }
        this.stored = state.scan(space, prefix, range.from());
    }

    @Override
    public boolean next() {
        if (takesStored) {
            storedKey = stored.next() ? stored.key() : null;
        }
        byte[] builtKey = segments.nextKey(prefix);
        takesStored = storedKey != null && (builtKey == null || Arrays.compareUnsigned(storedKey, builtKey) <= 0);
        key = takesStored ? storedKey : builtKey;
        if (key == null) {
            return false;
        }
        byte[] record = segments.complete(key, takesStored ? stored.value() : null, false);
        value = record == null ? Keys.EMPTY : record;
        segments.pass(key);
        return true;
    }

    @Override
    public byte[] key() {
        return key;
    }

    @Override
    public byte[] value() {
        return value;
    }

    @Override
    public void close() {
        stored.close();
    }
}
