package dev.shunt.upgrade.released;

import dev.shunt.upgrade.released.CommittedTail.FileOfLoad;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The committed writes between two commit points: first those that came through the log, and then those in the files.
 *
 * @param range present if only a part of each file belongs to it
 */
record OldPortion(Packed changes, List<FileOfLoad> files, Optional<Span> range) {
    static final OldPortion EMPTY = of(new Packed(new byte[0], 0));

    record Packed(byte[] bytes, int rows) {
        static Packed of(List<CommittedTail.RowWrite> writes) {
            return new Packed(CommittedTail.pack(writes), writes.size());
        }

        List<CommittedTail.RowWrite> writes() {
            return CommittedTail.unpack(bytes);
        }
    }

    /** The rows from {@code from} up to {@code to} of a slice of {@code of} rows. Each of its files gives the same share. */
    record Span(long from, long to, long of) {}

    /** Stands in the log for the rows of a load. No two files of one slice share a shard. */
    record Manifest(long load, OldKeys.Touched keys, List<List<FileOfLoad>> slices) {
        Stream<FileOfLoad> files() {
            return slices.stream().flatMap(List::stream);
        }

        List<OldPortion> portions() {
            return slices.stream()
                    .map(slice -> new OldPortion(EMPTY.changes, slice, Optional.empty()))
                    .toList();
        }

        long rows() {
            return files().mapToLong(FileOfLoad::rows).sum();
        }
    }

    static OldPortion of(Packed changes) {
        return new OldPortion(changes, List.of(), Optional.empty());
    }

    /** The part of its files' rows that belongs to it. */
    Span span() {
        long rows = files.stream().mapToLong(FileOfLoad::rows).sum();
        return range.orElse(new Span(0, rows, rows));
    }

    OldPortion between(long from, long to) {
        return new OldPortion(changes, files, Optional.of(new Span(from, to, span().of)));
    }

    long rows() {
        return changes.rows + span().to - span().from;
    }

    Stream<CommittedTail.Run> runs() {
        return Stream.concat(
                Stream.of(changes.bytes).filter(bytes -> bytes.length > 0).map(CommittedTail.Logged::new),
                files.stream()
                        .map(file -> range.map(part ->
                                        new CommittedTail.Filed(file, (int) (file.rows() * part.from / part.of), (int)
                                                (file.rows() * part.to / part.of)))
                                .orElse(new CommittedTail.Filed(file, 0, file.rows()))));
    }
}
