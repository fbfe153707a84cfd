package dev.shunt.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import org.postgresql.PGConnection;

/** Loads a workload's first rows, a piece at a time. */
public final class Loader {
    /** Puts lines in the text format of COPY into a table. */
    public interface Copier {
        void copy(Connection connection, String table, byte[] lines) throws SQLException, IOException;
    }

    public static final int ROWS_PER_PIECE = 50_000;

    /** A piece may be sent again even if its outcome is unknown, as nothing else writes its keys yet. */
    private static final Set<String> WORTH_REPEATING = Set.of("40001", "40003", "53200", "57P03");

    private static final int MOST_TRIES = 10;

    private record Piece(TableData table, long firstKey, long lastKey, ColumnTotals totals) {}

    private Loader() {}

    public static void load(Connection connection, TableData table) throws SQLException, IOException {
        drain(new ArrayDeque<>(pieces(table, KeySlice.WHOLE, ROWS_PER_PIECE)), connection, Loader::copy);
    }

    public static void load(ConnectionSource connections, List<TableData> tables, int parallelism, Copier copier) {
        load(connections, tables, KeySlice.WHOLE, ROWS_PER_PIECE, parallelism, copier);
    }

    /** Gives the totals of what was loaded. */
    public static Map<TableData, ColumnTotals> load(
            ConnectionSource connections,
            List<TableData> tables,
            KeySlice part,
            int pieceRows,
            int parallelism,
            Copier copier) {
        List<Piece> pieces = tables.stream()
                .flatMap(table -> pieces(table, part, pieceRows).stream())
                .toList();
        var queue = new ConcurrentLinkedQueue<>(pieces);
        connections.inParallel(parallelism, (connection, _) -> drain(queue, connection, copier));
        var totals = new LinkedHashMap<TableData, ColumnTotals>();
        pieces.forEach(
                piece -> totals.computeIfAbsent(piece.table, ColumnTotals::new).addAll(piece.totals));
        return totals;
    }

    /** The copier for whatever speaks PostgreSQL's protocol. */
    public static void copy(Connection connection, String table, byte[] lines) throws SQLException, IOException {
        for (int tries = 1; ; tries++) {
            try {
                connection
                        .unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyIn("COPY " + table + " FROM STDIN", new ByteArrayInputStream(lines));
                return;
            } catch (SQLException e) {
                if (tries == MOST_TRIES || !WORTH_REPEATING.contains(String.valueOf(e.getSQLState()))) {
                    throw e;
                }
            }
        }
    }

    private static List<Piece> pieces(TableData table, KeySlice part, int rows) {
        long last = part.lastKey(table);
        return LongStream.iterate(part.firstKey(table), key -> key <= last, key -> key + rows)
                .mapToObj(key -> new Piece(table, key, Math.min(last, key + rows - 1), new ColumnTotals(table)))
                .toList();
    }

    private static void drain(Queue<Piece> pieces, Connection connection, Copier copier)
            throws SQLException, IOException {
        var lines = new StringBuilder();
        for (Piece piece = pieces.poll(); piece != null; piece = pieces.poll()) {
            lines.setLength(0);
            for (long key = piece.firstKey; key <= piece.lastKey; key++) {
                piece.table.appendLine(lines, key, piece.totals);
            }
            copier.copy(connection, piece.table.name(), lines.toString().getBytes(UTF_8));
        }
    }
}
