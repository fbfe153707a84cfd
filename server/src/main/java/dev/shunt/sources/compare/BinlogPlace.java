package dev.shunt.sources.compare;

import java.util.Comparator;
import java.util.Locale;

/** A place in one server's binary log, such as offset 158 of {@code binlog.000002}. */
public record BinlogPlace(String file, long offset) implements Comparable<BinlogPlace> {
    private static final int FIRST_OFFSET = 4;
    private static final Comparator<BinlogPlace> ORDER = Comparator.<BinlogPlace>comparingInt(
                    place -> place.file.length())
            .thenComparing(BinlogPlace::file)
            .thenComparingLong(BinlogPlace::offset);

    @Override
    public int compareTo(BinlogPlace other) {
        return ORDER.compare(this, other);
    }

    public boolean isBefore(BinlogPlace other) {
        return compareTo(other) < 0;
    }

    BinlogPlace startOfNextFile() {
        int digits = file.lastIndexOf('.') + 1;
        long next = Long.parseLong(file.substring(digits)) + 1;
        return new BinlogPlace(file.substring(0, digits) + String.format(Locale.ROOT, "%06d", next), FIRST_OFFSET);
    }

    @Override
    public String toString() {
        return file + ":" + offset;
    }
}
