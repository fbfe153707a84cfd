package dev.shunt.engine.build;

/**
 * How far one shard has come in one pass.
 *
 * @param position the key at which it goes on, or null if it has ended
 */
public record ScanPoint(byte[] position, long rowsRead) {
    public static final ScanPoint START = new ScanPoint(new byte[0], 0);
}
