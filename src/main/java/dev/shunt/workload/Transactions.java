package dev.shunt.workload;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/** An endless, repeatable series of transactions with a workload's mix of inserts, updates and deletes. */
public final class Transactions {
    private static final double SKEW_TOWARD_NEW_KEYS = 0.9;

    private enum Verb {
        INSERT,
        UPDATE,
        DELETE
    }

    private record Kind(TableData table, Verb verb) {}

    private final WeightedChoice<Kind> kinds = new WeightedChoice<>();
    private final Map<String, Long> lastKeys = new HashMap<>();
    private final SplittableRandom random;
    private long drawn;

    public Transactions(Workload workload, long seed) {
        random = new SplittableRandom(seed);
        for (TableData table : workload.tables()) {
            lastKeys.put(table.name(), table.rows());
            for (Verb verb : Verb.values()) {
                kinds.add(new Kind(table, verb), table.trafficWeight(verb.name().toLowerCase(Locale.ROOT)));
            }
        }
    }

    /** The next transaction, as one string of SQL. */
    public String next(int changes) {
        var sql = new StringBuilder("BEGIN;");
        for (int i = 0; i < changes; i++) {
            sql.append(statement(kinds.at(random.nextDouble())));
        }
        return sql.append("COMMIT").toString();
    }

    private String statement(Kind kind) {
        TableData table = kind.table;
        return switch (kind.verb) {
            case INSERT -> upsert(table, table.row(lastKeys.merge(table.name(), 1L, Long::sum), 0));
            case UPDATE -> upsert(table, table.row(recentKey(table), ++drawn));
            case DELETE ->
                "DELETE FROM " + table.name() + " WHERE " + table.keyColumn() + " = " + recentKey(table) + ";";
        };
    }

    private long recentKey(TableData table) {
        long last = lastKeys.get(table.name());
        return last - ColumnRecipe.skewedRank(random.nextDouble(), last, SKEW_TOWARD_NEW_KEYS);
    }

    private static String upsert(TableData table, List<String> row) {
        return row.stream()
                .map(value -> value == null ? "NULL" : "'" + value.replace("'", "''") + "'")
                .collect(Collectors.joining(",", "INSERT INTO " + table.name() + " VALUES (", ");"));
    }
}
