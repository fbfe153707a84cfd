package dev.shunt.engine.build;

import dev.shunt.engine.row.Keys;

/**
 * How far one shard's scan of one source has come.
 *
 * @param position where it goes on, or null if it has ended
 */
public record ScanPoint(byte[] position, long rowsRead) {
    static final ScanPoint START = new ScanPoint(Keys.EMPTY, 0);
}
