package dev.shunt.planner;

import static java.util.stream.Collectors.joining;

import dev.shunt.algebra.TableDefinition;
import dev.shunt.algebra.TableDefinition.ColumnDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.planner.PlannerRig.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;

/** Writes with so few distinct values that rows meet in groups and joins, and cross filters. The key is {@code id}. */
final class RandomWrites {

    private final Random random = new Random(1);
    private final int ids;

    /** No table gets more rows than this. */
    RandomWrites(int ids) {
        this.ids = ids;
    }

    /** Replaces or deletes about this many rows of each table. */
    List<Write> next(Catalog catalog, int rows) {
        var writes = new ArrayList<Write>();
        new TreeMap<>(catalog.tables()).forEach((name, table) -> {
            List<Integer> keys = random.ints(rows, 1, ids).distinct().boxed().toList();
            String list = keys.stream().map(String::valueOf).collect(joining(", "));
            writes.add(
                    new Write(name, "DELETE FROM %s WHERE id IN (%s, %d)".formatted(name, list, random.nextInt(ids))));
            String values = keys.stream().map(id -> row(table.definition(), id)).collect(joining(", "));
            writes.add(new Write(name, "INSERT INTO %s VALUES %s".formatted(name, values)));
        });
        return writes;
    }

    /** Deletes about half of the rows. */
    List<Write> deletes(Catalog catalog) {
        return new TreeMap<>(catalog.tables())
                .keySet().stream()
                        .map(name ->
                                new Write(name, "DELETE FROM %s WHERE id %% 2 = %d".formatted(name, random.nextInt(2))))
                        .toList();
    }

    private String row(TableDefinition table, int id) {
        return table.columns().stream()
                .map(column -> column.name().equals("id") ? String.valueOf(id) : value(column))
                .collect(joining(", ", "(", ")"));
    }

    private String value(ColumnDefinition column) {
        if (!column.notNull() && random.nextInt(4) == 0) {
            return "NULL";
        }
        return switch (column.type().kind()) {
            case SMALLINT, INT, BIGINT -> String.valueOf(random.nextInt(1, 8));
            case NUMERIC, DOUBLE -> String.valueOf(random.nextInt(40) * 0.25);
            case BOOLEAN -> String.valueOf(random.nextBoolean());
            case TEXT, VARCHAR, UNKNOWN -> "'%c'".formatted('a' + random.nextInt(4));
            case DATE, TIMESTAMP ->
                "'2026-%d-%d %d:30'".formatted(random.nextInt(2, 5), random.nextInt(1, 4), random.nextInt(24));
            default ->
                throw new IllegalArgumentException(
                        "No values of " + column.type().sqlName());
            case INTERVAL ->
                "'%d months %d days %d minutes'".formatted(random.nextInt(9), random.nextInt(20), random.nextInt(900));
        };
    }
}
