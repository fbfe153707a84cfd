package dev.shunt.engine.build;

/**
 * How far a scan has come.
 *
 * @param kept the rows that earlier generations read and saved, and that this one need not
 * @param read those that this generation has read
 */
public record ScanCount(long kept, long read) {
    public long reached() {
        return kept + read;
    }

    ScanCount plus(ScanCount other) {
        return new ScanCount(kept + other.kept, read + other.read);
    }
}
