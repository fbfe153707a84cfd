package dev.shunt.ledger;

import dev.shunt.database.CommitPoint;
import dev.shunt.protocol.LoadFile;
import dev.shunt.protocol.LoadInProgress;
import dev.shunt.protocol.Portion;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The committed writes that no checkpoint holds yet, in order. A commit point counts these pieces. */
final class Backlog {
    /** The totals run from the start of the log, so that any stretch can be measured without walking it. */
    record Piece(
            Portion writes,
            boolean endsTransaction,
            Optional<LoadInProgress> load,
            long totalRows,
            long totalFiledRows,
            long totalBytes) {
        /** The most that it brings to any one node. */
        long epochBytes() {
            return writes.changes().bytes().length
                    + writes.files().stream().mapToLong(LoadFile::bytes).max().orElse(0);
        }
    }

    record Saved(long start, Piece beforeStart, List<Piece> pieces) {}

    static final Saved EMPTY = new Saved(0, new Piece(Portion.EMPTY, true, Optional.empty(), 0, 0, 0), List.of());

    private final List<Piece> pieces;

    /** The rows that large loads' slices have brought, by where each ends. It only guides the pace, and so is not saved. */
    private final NavigableMap<Long, Long> largeLoadRows = new TreeMap<>();

    private long start;
    private Piece beforeStart;

    Backlog(Saved saved) {
        start = saved.start;
        beforeStart = saved.beforeStart;
        pieces = new ArrayList<>(saved.pieces);
    }

    Saved save() {
        return new Saved(start, beforeStart, List.copyOf(pieces));
    }

    CommitPoint end() {
        return new CommitPoint(start + pieces.size());
    }

    /** {@code load} is the large one that is still unfinished after this piece. */
    void add(Portion writes, boolean endsTransaction, Optional<LoadInProgress> load) {
        Piece last = endingAt(end());
        pieces.add(new Piece(
                writes,
                endsTransaction,
                load,
                last.totalRows + writes.rows(),
                last.totalFiledRows + writes.rows() - writes.changes().rows(),
                last.totalBytes + writes.bytes()));
    }

    void addOfLargeLoad(Portion writes, Optional<LoadInProgress> load) {
        add(writes, true, load);
        if (!writes.files().isEmpty()) {
            largeLoadRows.put(end().position(), writes.filedRows());
        }
    }

    /** The part of {@link #filedRowsAfter} that is of large loads, up to the second point. */
    long largeLoadRowsBetween(CommitPoint from, CommitPoint to) {
        return largeLoadRows.subMap(from.position(), false, to.position(), true).values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    /** The large load that is unfinished at a point. Empty also if that has been trimmed, or is yet to come. */
    Optional<LoadInProgress> loadAt(CommitPoint point) {
        return point.position() >= start && end().covers(point) ? endingAt(point).load : Optional.empty();
    }

    /** Whether the piece that ends there has rows that came through the log. False if it has been trimmed. */
    boolean hasChangesAt(CommitPoint point) {
        return point.position() > start && endingAt(point).writes.changes().rows() > 0;
    }

    void trimTo(CommitPoint point) {
        largeLoadRows.headMap(point.position(), true).clear();
        beforeStart = endingAt(point);
        pieces.subList(0, (int) (point.position() - start)).clear();
        start = point.position();
    }

    long totalRows() {
        return endingAt(end()).totalRows;
    }

    long bytes() {
        return endingAt(end()).totalBytes - beforeStart.totalBytes;
    }

    /** A point before the checkpoint counts as the checkpoint's. */
    long rowsAfter(CommitPoint point) {
        return endingAt(end()).totalRows - endingAt(new CommitPoint(Math.max(start, point.position()))).totalRows;
    }

    /** The part of {@link #rowsAfter} that is in files. */
    long filedRowsAfter(CommitPoint point) {
        return endingAt(end()).totalFiledRows
                - endingAt(new CommitPoint(Math.max(start, point.position()))).totalFiledRows;
    }

    /** The pieces between two points, up to the first that reaches a limit; empty if they have been trimmed. */
    Optional<Stretch> between(CommitPoint from, CommitPoint to, long maxRows, long maxBytes) {
        if (from.position() < start) {
            return Optional.empty();
        }
        Piece first = endingAt(from);
        List<Piece> ahead = pieces.subList((int) (from.position() - start), (int) (to.position() - start));
        int count = 0;
        int whole = 0;
        Piece last = first;
        for (long bytes = 0; count < ahead.size() && last.totalRows - first.totalRows < maxRows && bytes < maxBytes; ) {
            // What depends on a large load is read from the epoch that ends just before it.
            if (count > 0 && last.load.isEmpty() && ahead.get(count).load.isPresent()) {
                break;
            }
            last = ahead.get(count++);
            bytes += last.epochBytes();
            whole = last.endsTransaction ? count : whole;
        }
        // What comes before a load is published first, and does not wait for the load's end.
        if (whole > 0 && !last.writes.files().isEmpty()) {
            count = whole;
            last = ahead.get(count - 1);
        }
        var end = new CommitPoint(from.position() + count);
        return Optional.of(new Stretch(
                ahead.subList(0, count).stream().map(Piece::writes).toList(),
                last.totalRows - first.totalRows,
                largeLoadRowsBetween(from, end),
                end,
                last.endsTransaction,
                last.load));
    }

    /** Empty if they have been trimmed. */
    Optional<Stream<Portion>> after(CommitPoint point) {
        return point.position() < start
                ? Optional.empty()
                : Optional.of(pieces.subList((int) (point.position() - start), pieces.size()).stream()
                        .map(Piece::writes));
    }

    boolean hasLargeLoadAfter(CommitPoint point) {
        return pieces.stream().skip(Math.max(0, point.position() - start)).anyMatch(piece -> piece.load.isPresent());
    }

    /** In the order in which they are applied. */
    Stream<LoadFile> files() {
        return endingAt(end()).totalFiledRows == beforeStart.totalFiledRows
                ? Stream.empty()
                : pieces.stream().flatMap(piece -> piece.writes.files().stream());
    }

    private Piece endingAt(CommitPoint point) {
        return point.position() == start ? beforeStart : pieces.get((int) (point.position() - start - 1));
    }
}
