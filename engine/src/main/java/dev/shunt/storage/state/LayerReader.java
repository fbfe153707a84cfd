package dev.shunt.storage.state;

import dev.shunt.storage.run.Cursor;
import dev.shunt.storage.run.KeyRange;
import java.util.List;

/** One layer, as the leader or a snapshot sees it. */
interface LayerReader {
    byte[] get(byte[] key);

    byte[][] getAll(List<byte[]> keys);

    /** Adds the sources of a range, newest first. */
    void addCursors(KeyRange range, List<Cursor> cursors);
}
