package dev.shunt.backup;

import dev.shunt.admin.Backup;
import java.util.List;

/**
 * What a backup holds.
 *
 * @param id random, so that a restore can tell its own unfinished work from another's
 */
public record Manifest(
        int format, String id, long takenAtMillis, Backup.Contents contents, Backup.Slots slots, List<Piece> pieces) {
    /** A file of one table's rows, in the text format of COPY, compressed with Zstandard. {@code bytes} is before that. */
    public record Piece(String file, String table, long rows, long bytes) {}

    public long rows() {
        return pieces.stream().mapToLong(Piece::rows).sum();
    }

    public long bytes() {
        return pieces.stream().mapToLong(Piece::bytes).sum();
    }

    Manifest with(Backup.Contents restated) {
        return new Manifest(format, id, takenAtMillis, restated, slots, pieces);
    }

    long rowsOf(String table) {
        return pieces.stream()
                .filter(piece -> piece.table.equals(table))
                .mapToLong(Piece::rows)
                .sum();
    }
}
