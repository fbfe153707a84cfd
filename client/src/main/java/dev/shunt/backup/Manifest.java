package dev.shunt.backup;

import dev.shunt.admin.Backup;
import dev.shunt.admin.FileBackup;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What a backup holds.
 *
 * @param id random, so that a restore can tell its own unfinished work from another's
 * @param runs present in place of pieces, if the nodes have copied their files
 */
public record Manifest(
        int format,
        String id,
        long takenAtMillis,
        Backup.Contents contents,
        Backup.Slots slots,
        List<Piece> pieces,
        Optional<Runs> runs) {
    public Manifest(
            int format,
            String id,
            long takenAtMillis,
            Backup.Contents contents,
            Backup.Slots slots,
            List<Piece> pieces) {
        this(format, id, takenAtMillis, contents, slots, pieces, Optional.empty());
    }

    /** {@code rows} has each table's count. */
    public record Runs(List<FileBackup.TableRuns> tables, Map<String, Long> rows) {
        Runs plus(Runs other) {
            var sum = new TreeMap<>(rows);
            other.rows.forEach((table, count) -> sum.merge(table, count, Long::sum));
            return new Runs(
                    Stream.concat(tables.stream(), other.tables.stream()).toList(), sum);
        }
    }

    /** A file of one table's rows, in the text format of COPY, compressed with Zstandard. {@code bytes} is before that. */
    public record Piece(String file, String table, long rows, long bytes) {}

    public long rows() {
        return contents.tables().keySet().stream().mapToLong(this::rowsOf).sum();
    }

    public long bytes() {
        return pieces.stream().mapToLong(Piece::bytes).sum()
                + copies().mapToLong(copy -> copy.summary().bytes()).sum();
    }

    Stream<FileBackup.TableRuns> tableRuns() {
        return runs.stream().flatMap(all -> all.tables.stream());
    }

    Stream<FileBackup.RunCopy> copies() {
        return tableRuns().flatMap(table -> table.runs().stream());
    }

    Manifest with(Backup.Contents restated) {
        return new Manifest(format, id, takenAtMillis, restated, slots, pieces, runs);
    }

    long rowsOf(String table) {
        return pieces.stream()
                        .filter(piece -> piece.table.equals(table))
                        .mapToLong(Piece::rows)
                        .sum()
                + runs.map(all -> all.rows.getOrDefault(table, 0L)).orElse(0L);
    }
}
