package dev.shunt.differential.model;

import static java.util.stream.Collectors.joining;

import java.util.LinkedHashMap;
import java.util.List;

/** One INSERT, UPDATE or DELETE. Values come from small domains, so rows keep meeting in keys, groups and joins. */
public record Write(Table table, String sql) {
    public static List<Write> drawBatch(Dice dice, Schema schema) {
        return dice.several(1, 6, () -> draw(dice, dice.pick(schema.tables())));
    }

    /** Enough inserts that most views have rows. */
    public static List<Write> drawLoad(Dice dice, Schema schema) {
        return schema.tables().stream()
                .flatMap(table -> dice.several(3, 6, () -> insert(dice, table)).stream())
                .toList();
    }

    /** Deletes retract what earlier rows gave, which is when state that was kept wrongly shows. */
    public static List<Write> drawDeletes(Dice dice, Schema schema) {
        return schema.tables().stream().map(table -> delete(dice, table)).toList();
    }

    public static List<Write> deleteAll(Schema schema) {
        return schema.tables().stream()
                .map(table -> new Write(table, "DELETE FROM " + table.name()))
                .toList();
    }

    public boolean deletes() {
        return sql.startsWith("DELETE");
    }

    private static Write draw(Dice dice, Table table) {
        return switch (dice.between(0, 9)) {
            case 0, 1 -> delete(dice, table);
            case 2, 3, 4 -> update(dice, table);
            default -> insert(dice, table);
        };
    }

    private static Write insert(Dice dice, Table table) {
        List<Table.Column> given = table.columns().stream()
                .filter(column -> column.defaultValue().isEmpty() || dice.percent(70))
                .toList();
        // One statement may not meet a key twice.
        var rowsByKey = new LinkedHashMap<List<String>, String>();
        for (int rows = dice.between(1, 4); rows > 0; rows--) {
            List<String> values =
                    given.stream().map(column -> value(dice, column)).toList();
            rowsByKey.put(values.subList(0, table.keyWidth()), "(" + String.join(", ", values) + ")");
        }
        String overwrite = table.columnNames().stream()
                .skip(table.keyWidth())
                .map(column -> column + " = EXCLUDED." + column)
                .collect(joining(", "));
        return new Write(
                table,
                "INSERT INTO %s (%s) VALUES %s ON CONFLICT (%s) %s"
                        .formatted(
                                table.name(),
                                given.stream().map(Table.Column::name).collect(joining(", ")),
                                String.join(", ", rowsByKey.values()),
                                String.join(", ", table.key()),
                                dice.percent(85) ? "DO UPDATE SET " + overwrite : "DO NOTHING"));
    }

    private static Write update(Dice dice, Table table) {
        Table.Column column = dice.pick(
                table.columns().subList(table.keyWidth(), table.columns().size()));
        return new Write(
                table,
                "UPDATE %s SET %s = %s%s"
                        .formatted(table.name(), column.name(), value(dice, column), where(dice, table)));
    }

    private static Write delete(Dice dice, Table table) {
        return new Write(table, "DELETE FROM " + table.name() + where(dice, table));
    }

    private static String where(Dice dice, Table table) {
        String column = dice.pick(dice.percent(60) ? table.key() : table.columnNames());
        return dice.percent(5)
                ? ""
                : " WHERE %s = %s".formatted(column, Domain.of(column).literal(dice));
    }

    private static String value(Dice dice, Table.Column column) {
        return !column.notNull() && dice.percent(20)
                ? "NULL"
                : Domain.of(column.name()).literal(dice);
    }
}
