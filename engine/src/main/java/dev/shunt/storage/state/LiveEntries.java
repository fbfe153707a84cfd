package dev.shunt.storage.state;

import dev.shunt.storage.StateReader;
import dev.shunt.storage.run.Cursor;

/** A cursor as users see it: without deletions. */
final class LiveEntries implements StateReader.Entries {
    private final Cursor cursor;
    private final Runnable onEntry;
    private boolean ended;

    /** {@code onEntry} runs for each entry shown, and may throw. */
    LiveEntries(Cursor cursor, Runnable onEntry) {
        this.cursor = cursor;
        this.onEntry = onEntry;
    }

    @Override
    public boolean next() {
        while (!ended && cursor.next()) {
            if (!cursor.deleted()) {
                onEntry.run();
                return true;
            }
        }
        ended = true;
        return false;
    }

    @Override
    public byte[] key() {
        return cursor.key();
    }

    @Override
    public byte[] value() {
        return cursor.value();
    }

    @Override
    public void close() {
        ended = true;
        cursor.close();
    }
}
