package dev.shunt.backup;

import com.github.luben.zstd.ZstdOutputStream;
import dev.shunt.admin.Backup;
import dev.shunt.admin.FileBackup;
import dev.shunt.client.AdminClient;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Copies one part of every table into files, in one transaction on a connection of its own. */
final class PartReader implements AutoCloseable {
    /** A restore holds a file in memory, and gives each to one job. */
    private static final long PIECE_BYTES = 32 << 20;

    private static final int BUFFER_BYTES = 128 << 10;
    private static final Duration LONGEST_SILENCE = Duration.ofMinutes(2);

    /** A part that takes longer is taken up again where it was. */
    private static final Duration LONGEST_COPY = Duration.ofMinutes(10);

    private final Connection connection;
    private final BackupFolder folder;
    private final int number;
    private final LongConsumer progress;
    private final List<Manifest.Piece> pieces = new ArrayList<>();

    PartReader(Connection connection, BackupFolder folder, int number, LongConsumer progress) {
        this.connection = connection;
        this.folder = folder;
        this.number = number;
        this.progress = progress;
    }

    private void confineTo(Backup.Part part, Duration patience) throws SQLException {
        connection.setNetworkTimeout(Runnable::run, (int) patience.toMillis());
        try (Statement statement = connection.createStatement()) {
            statement.execute("BEGIN");
            statement.execute("SET %s = '%s'".formatted(Backup.PART_SETTING, part.handle()));
        }
    }

    /** The rows are counted too, for the restore to check. */
    Manifest.Runs haveCopied(Backup.Part part, Set<String> tables, FileBackup.Target target) throws SQLException {
        confineTo(part, LONGEST_COPY);
        FileBackup.Saved saved =
                AdminClient.call(connection, FileBackup.SAVE_RUNS, new FileBackup.Save(target, part.handle()));
        var rows = new TreeMap<String, Long>();
        for (String table : tables) {
            rows.put(table, Jobs.countRows(connection, table));
            progress.accept(rows.get(table));
        }
        return new Manifest.Runs(saved.tables(), rows);
    }

    List<Manifest.Piece> read(Backup.Part part, Map<String, String> columnLists) throws SQLException, IOException {
        confineTo(part, LONGEST_SILENCE);
        for (String table : new TreeSet<>(columnLists.keySet())) {
            CopyOut lines = connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut("COPY (SELECT %s FROM %s) TO STDOUT".formatted(columnLists.get(table), Jobs.quote(table)));
            byte[] line = lines.readFromCopy();
            while (line != null) {
                line = writePiece(table, line, lines);
            }
        }
        return pieces;
    }

    /** Gives the first line that is not in the piece, or null at the table's end. */
    private byte[] writePiece(String table, byte[] first, CopyOut rest) throws SQLException, IOException {
        String name = "rows-%03d-%06d.tsv.zst".formatted(number, pieces.size());
        long rows = 0;
        long bytes = 0;
        byte[] line = first;
        try (var file = new BufferedOutputStream(new ZstdOutputStream(folder.create(name), 1), BUFFER_BYTES)) {
            for (; line != null && bytes < PIECE_BYTES; line = rest.readFromCopy()) {
                file.write(line);
                rows++;
                bytes += line.length;
            }
        }
        pieces.add(new Manifest.Piece(name, table, rows, bytes));
        progress.accept(rows);
        return line;
    }

    /** Closing in good order would wait for a node that may be frozen. */
    @Override
    public void close() throws SQLException {
        connection.abort(Runnable::run);
    }
}
