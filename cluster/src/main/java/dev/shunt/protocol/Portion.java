package dev.shunt.protocol;

import java.util.List;
import java.util.Optional;

/**
 * A run of committed writes: first those that came through the log, and then those in the files.
 *
 * @param range present if only a part of each file belongs to it
 */
public record Portion(ChangeBlock changes, List<LoadFile> files, Optional<Range> range) {
    public static final Portion EMPTY = new Portion(ChangeBlock.EMPTY, List.of());

    /** The rows from {@code from} up to {@code to} of a slice of {@code of} rows. Each of its files gives the same share. */
    public record Range(long from, long to, long of) {
        private long startIn(LoadFile file) {
            return file.rows() * from / of;
        }

        private long endIn(LoadFile file) {
            return file.rows() * to / of;
        }
    }

    /** A slice in two, with each key's changes still in order. */
    public record Halves(Portion first, Portion rest) {}

    public Portion(ChangeBlock changes, List<LoadFile> files) {
        this(changes, files, Optional.empty());
    }

    public long rows() {
        return changes.rows() + filedRows();
    }

    /** Its rows as {@link #divide} counts them, which leaves out how each file rounds its part. */
    public long share() {
        return range.map(part -> part.to - part.from).orElseGet(this::rows);
    }

    public long filedRows() {
        return files.stream().mapToLong(this::rowsIn).sum();
    }

    public long rowsIn(LoadFile file) {
        return range.map(part -> part.endIn(file) - part.startIn(file)).orElse((long) file.rows());
    }

    /** Those of the changes of one of its files that belong to it. */
    public ChangeBlock select(LoadFile file, ChangeBlock contents) {
        return range.map(part -> contents.between((int) part.startIn(file), (int) part.endIn(file)))
                .orElse(contents);
    }

    /** Takes about so many rows off a load's slice. Empty if it is no such slice, or has no more than that. */
    public Optional<Halves> divide(long rows) {
        Range all = range.orElseGet(() -> new Range(0, filedRows(), filedRows()));
        if (changes.rows() > 0 || rows >= all.to - all.from) {
            return Optional.empty();
        }
        return Optional.of(new Halves(
                new Portion(changes, files, Optional.of(new Range(all.from, all.from + rows, all.of))),
                new Portion(changes, files, Optional.of(new Range(all.from + rows, all.to, all.of)))));
    }

    /** What it takes in the ledger. */
    public long bytes() {
        return changes.heldBytes() + (long) files.size() * LoadFile.RECORD_BYTES;
    }
}
