package dev.shunt.referee;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.TreeMap;

/**
 * A repeatable series of transactions over keys that no other lane touches. Each transaction also records
 * its own number in a marks table, so any consistent read says exactly which writes it must reflect.
 */
final class Lane {
    static final int COUNT = 1024;
    static final String MARKS = "referee_marks";
    static final String PROGRESS = "referee_progress";

    private record Kind(int table, String verb, double upTo) {}

    private final int id;
    private final int changesPerTransaction;
    private final List<Table> tables;
    private final List<Kind> kinds = new ArrayList<>();
    private final long[] keysOwned;
    private final SplittableRandom random;
    private long issued;

    Lane(int id, List<Table> tables, int changesPerTransaction) {
        this.id = id;
        this.tables = tables;
        this.changesPerTransaction = changesPerTransaction;
        this.random = new SplittableRandom(Table.mix(tables.getFirst().seed() + id));
        this.keysOwned = tables.stream()
                .mapToLong(table -> (table.rows() + COUNT - 1 - id) / COUNT)
                .toArray();
        double total = 0;
        for (int table = 0; table < tables.size(); table++) {
            for (String verb : List.of("insert", "update", "delete")) {
                total += tables.get(table).traffic().get(verb);
                kinds.add(new Kind(table, verb, total));
            }
        }
    }

    static Graph withMarks(Graph graph) {
        return graph.with(MARKS, "CREATE TABLE " + MARKS + " (lane BIGINT PRIMARY KEY, seq BIGINT NOT NULL);")
                .with(
                        PROGRESS,
                        "CREATE MATERIALIZED VIEW " + PROGRESS + " AS SELECT lane, max(seq) AS seq FROM " + MARKS
                                + " GROUP BY lane;");
    }

    int id() {
        return id;
    }

    long issued() {
        return issued;
    }

    /** The next transaction, as one SQL string. */
    String next() {
        issued++;
        var deletedByKeyByTable = new TreeMap<Integer, Map<Long, Boolean>>();
        for (int drawn = 0, tries = 0; drawn < changesPerTransaction && tries < 20 * changesPerTransaction; tries++) {
            Kind kind = drawKind();
            long owned = keysOwned[kind.table];
            boolean insert = kind.verb.equals("insert");
            if (!insert && owned == 0) continue;
            long index = insert ? keysOwned[kind.table]++ : owned - 1 - Table.zipf(random.nextDouble(), owned, 0.9);
            var keys = deletedByKeyByTable.computeIfAbsent(kind.table, _ -> new LinkedHashMap<>());
            if (keys.put(1 + id + index * COUNT, kind.verb.equals("delete")) == null) drawn++;
        }
        var sql = new StringBuilder("BEGIN;");
        deletedByKeyByTable.forEach((table, keys) -> append(sql, tables.get(table), keys));
        return sql.append("INSERT INTO " + MARKS + " (lane, seq) VALUES (" + id + ", " + issued + ")")
                .append(" ON CONFLICT (lane) DO UPDATE SET seq = EXCLUDED.seq;COMMIT")
                .toString();
    }

    private Kind drawKind() {
        double point = random.nextDouble(kinds.getLast().upTo);
        for (Kind kind : kinds) if (point < kind.upTo) return kind;
        throw new AssertionError();
    }

    private void append(StringBuilder sql, Table table, Map<Long, Boolean> deletedByKey) {
        var rows = new StringJoiner(",");
        var deletes = new StringJoiner(",");
        deletedByKey.forEach((key, deleted) -> {
            if (deleted) deletes.add(key.toString());
            else rows.add(tuple(table, table.row(key, issued)));
        });
        if (rows.length() > 0) {
            var names = table.columns().stream().map(Table.Column::name).toList();
            var assignments = names.stream()
                    .skip(1)
                    .map(name -> name + " = EXCLUDED." + name)
                    .toList();
            sql.append("INSERT INTO " + table.name() + " (" + String.join(", ", names) + ") VALUES ")
                    .append(rows)
                    .append(" ON CONFLICT (" + table.key() + ") DO UPDATE SET " + String.join(", ", assignments) + ";");
        }
        if (deletes.length() > 0) {
            sql.append("DELETE FROM " + table.name() + " WHERE " + table.key() + " IN (" + deletes + ");");
        }
    }

    private static String tuple(Table table, String[] values) {
        var tuple = new StringJoiner(",", "(", ")");
        for (int i = 0; i < values.length; i++) {
            if (values[i] == null) tuple.add("NULL");
            else tuple.add(table.columns().get(i).quoted() ? "'" + values[i].replace("'", "''") + "'" : values[i]);
        }
        return tuple.toString();
    }
}
