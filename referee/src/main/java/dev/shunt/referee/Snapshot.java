package dev.shunt.referee;

import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** What one read-only transaction saw: how far each lane had come, and the contents of some tables. */
record Snapshot(long[] point, Map<String, Digest> contents, List<String> catchingUp) {
    /** A table's column names and its rows as a multiset. */
    record Digest(List<String> columns, long rows, long hash) {}

    private static final String CATCHING_UP = "01U01";
    private static final Set<Integer> NUMBERS =
            Set.of(Types.SMALLINT, Types.INTEGER, Types.BIGINT, Types.NUMERIC, Types.DECIMAL, Types.DOUBLE);

    static Snapshot take(Connection connection, Collection<String> tables) throws SQLException {
        var snapshot = new Snapshot(new long[Lane.COUNT], new TreeMap<>(), new ArrayList<>());
        try (Statement sql = connection.createStatement()) {
            sql.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
            try (ResultSet rows = sql.executeQuery("SELECT lane, seq FROM " + Lane.PROGRESS)) {
                while (rows.next()) snapshot.point[rows.getInt(1)] = rows.getLong(2);
            }
            for (String table : tables) {
                Digest digest = digest(sql, table);
                if (saysCatchingUp(sql.getWarnings())) snapshot.catchingUp.add(table);
                else snapshot.contents.put(table, digest);
            }
            sql.execute("COMMIT");
        }
        return snapshot;
    }

    static boolean covers(long[] later, long[] earlier) {
        for (int lane = 0; lane < later.length; lane++) if (later[lane] < earlier[lane]) return false;
        return true;
    }

    static Digest digest(Statement sql, String table) throws SQLException {
        try (ResultSet rows = sql.executeQuery("SELECT * FROM " + table)) {
            var columns = new ArrayList<String>();
            var numeric = new boolean[rows.getMetaData().getColumnCount()];
            for (int i = 0; i < numeric.length; i++) {
                columns.add(rows.getMetaData().getColumnLabel(i + 1));
                numeric[i] = NUMBERS.contains(rows.getMetaData().getColumnType(i + 1));
            }
            long count = 0;
            long sum = 0;
            for (; rows.next(); count++) {
                long hash = 0;
                for (int i = 0; i < numeric.length; i++)
                    hash = Table.mix(hash + hash(rows.getString(i + 1), numeric[i]));
                sum += hash;
            }
            return new Digest(columns, count, sum);
        }
    }

    private static long hash(String value, boolean numeric) {
        if (value == null) return -1;
        String text = numeric && value.indexOf('.') >= 0
                ? new BigDecimal(value).stripTrailingZeros().toPlainString()
                : value;
        long hash = 1;
        for (int i = 0; i < text.length(); i++) hash = (hash ^ text.charAt(i)) * 0x100000001B3L;
        return hash;
    }

    private static boolean saysCatchingUp(SQLWarning warning) {
        return warning != null
                && (CATCHING_UP.equals(warning.getSQLState()) || saysCatchingUp(warning.getNextWarning()));
    }
}
