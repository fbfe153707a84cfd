package dev.shunt.ledger;

import dev.shunt.database.CommitPoint;
import dev.shunt.protocol.ChangeBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The committed writes that no checkpoint holds yet, in order. A commit point counts these pieces. */
final class Backlog {
    /** The totals run from the start of the log, so that any stretch can be measured without walking it. */
    record Piece(ChangeBlock changes, boolean endsTransaction, long totalRows, long totalBytes) {}

    record Saved(long start, Piece beforeStart, List<Piece> pieces) {}

    static final Saved EMPTY = new Saved(0, new Piece(new ChangeBlock(new byte[0], 0), true, 0, 0), List.of());

    private final List<Piece> pieces;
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

    void add(ChangeBlock changes, boolean endsTransaction) {
        Piece last = endingAt(end());
        pieces.add(new Piece(
                changes, endsTransaction, last.totalRows + changes.rows(), last.totalBytes + changes.bytes().length));
    }

    void trimTo(CommitPoint point) {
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

    /** The pieces between two points, up to the first that reaches a limit; empty if they have been trimmed. */
    Optional<Stretch> between(CommitPoint from, CommitPoint to, long maxRows, long maxBytes) {
        if (from.position() < start) {
            return Optional.empty();
        }
        Piece first = endingAt(from);
        Piece last = first;
        var blocks = new ArrayList<ChangeBlock>();
        for (Piece piece : pieces.subList((int) (from.position() - start), (int) (to.position() - start))) {
            if (last.totalRows - first.totalRows >= maxRows || last.totalBytes - first.totalBytes >= maxBytes) {
                break;
            }
            blocks.add(piece.changes);
            last = piece;
        }
        return Optional.of(new Stretch(
                blocks,
                last.totalRows - first.totalRows,
                new CommitPoint(from.position() + blocks.size()),
                last.endsTransaction));
    }

    private Piece endingAt(CommitPoint point) {
        return point.position() == start ? beforeStart : pieces.get((int) (point.position() - start - 1));
    }
}
