package dev.shunt.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import org.postgresql.PGConnection;

/** Loads a workload's first rows, a piece at a time. */
public final class Loader {
    /** Puts lines in the text format of COPY into a table. */
    public interface Copier {
        void copy(Connection connection, String table, byte[] lines) throws SQLException, IOException;
    }

    private record Piece(TableData table, long firstKey) {}

    private static final int ROWS_PER_PIECE = 50_000;

    private Loader() {}

    public static void load(Connection connection, TableData table) throws SQLException, IOException {
        drain(new ArrayDeque<>(pieces(table)), connection, Loader::copy);
    }

    public static void load(Connections connections, List<TableData> tables, int parallelism, Copier copier) {
        var pieces = new ConcurrentLinkedQueue<Piece>();
        tables.forEach(table -> pieces.addAll(pieces(table)));
        connections.inParallel(parallelism, (connection, _) -> drain(pieces, connection, copier));
    }

    /** The copier for whatever speaks PostgreSQL's protocol. */
    public static void copy(Connection connection, String table, byte[] lines) throws SQLException, IOException {
        connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY " + table + " FROM STDIN", new ByteArrayInputStream(lines));
    }

    private static List<Piece> pieces(TableData table) {
        return LongStream.iterate(1, key -> key <= table.rows(), key -> key + ROWS_PER_PIECE)
                .mapToObj(key -> new Piece(table, key))
                .toList();
    }

    private static void drain(Queue<Piece> pieces, Connection connection, Copier copier)
            throws SQLException, IOException {
        var lines = new StringBuilder();
        for (Piece piece = pieces.poll(); piece != null; piece = pieces.poll()) {
            lines.setLength(0);
            long lastKey = Math.min(piece.table.rows(), piece.firstKey + ROWS_PER_PIECE - 1);
            for (long key = piece.firstKey; key <= lastKey; key++) {
                piece.table.appendLine(lines, key);
            }
            copier.copy(connection, piece.table.name(), lines.toString().getBytes(UTF_8));
        }
    }
}
