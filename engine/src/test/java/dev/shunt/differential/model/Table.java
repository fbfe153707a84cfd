package dev.shunt.differential.model;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A base table whose first {@code keyWidth} columns are its key. {@code formerNames} are by the present names. */
public record Table(String name, List<Column> columns, int keyWidth, Map<String, String> formerNames) {
    public Table(String name, List<Column> columns, int keyWidth) {
        this(name, columns, keyWidth, Map.of());
    }

    /** {@code defaultValue} is empty if there is none. */
    public record Column(String name, String type, boolean notNull, String defaultValue) {
        static Column draw(Dice dice, Domain domain, boolean notNull, boolean withDefault) {
            return new Column(
                    domain.newColumn(dice), domain.type(dice), notNull, withDefault ? domain.literal(dice) : "");
        }

        Column widened() {
            String wider = switch (type) {
                case "SMALLINT" -> "INT";
                case "INT" -> "BIGINT";
                case "VARCHAR(8)" -> "TEXT";
                case "NUMERIC(12,2)" -> "NUMERIC(16,2)";
                default -> type;
            };
            return new Column(name, wider, notNull, defaultValue);
        }

        Column narrowed() {
            String narrower = switch (type) {
                case "BIGINT" -> "INT";
                case "INT" -> "SMALLINT";
                case "TEXT" -> "VARCHAR(8)";
                case "NUMERIC(12,2)", "NUMERIC(16,2)" -> "NUMERIC(9,2)";
                default -> type;
            };
            return new Column(name, narrower, notNull, defaultValue);
        }

        /** In a wider type whose values are stored in another way. */
        Column converted() {
            String wider = switch (type) {
                case "SMALLINT", "INT" -> "NUMERIC(22,0)";
                case "NUMERIC(12,2)" -> "NUMERIC(18,4)";
                case "DATE" -> "TIMESTAMP";
                default -> type;
            };
            return new Column(name, wider, notNull, defaultValue);
        }

        public String sql() {
            return name + " " + type + (notNull ? " NOT NULL" : "")
                    + (defaultValue.isEmpty() ? "" : " DEFAULT " + defaultValue);
        }
    }

    static Table draw(Dice dice) {
        var columns = new ArrayList<Column>();
        Domain leading = dice.oneOf(Domain.TEXT, Domain.DATE, Domain.MONEY, Domain.VARIED);
        columns.add(Column.draw(dice, dice.percent(75) ? Domain.INTEGER : leading, true, false));
        if (dice.percent(50)) {
            columns.add(Column.draw(dice, dice.oneOf(Domain.INTEGER, Domain.TEXT), true, false));
        }
        int keyWidth = columns.size();
        columns.add(Column.draw(dice, Domain.INTEGER, dice.percent(30), false));
        columns.addAll(
                dice.several(2, 4, () -> Column.draw(dice, Domain.draw(dice), dice.percent(35), dice.percent(20))));
        return new Table(dice.name("base"), columns, keyWidth);
    }

    public List<String> columnNames() {
        return columns.stream().map(Column::name).toList();
    }

    List<String> key() {
        return columnNames().subList(0, keyWidth);
    }

    public String sql() {
        return "CREATE TABLE %s (%s, PRIMARY KEY (%s));"
                .formatted(
                        name + comment(name),
                        columns.stream()
                                .map(column -> column.sql().replaceFirst(" ", comment(column.name) + " "))
                                .collect(joining(", ")),
                        String.join(", ", key()));
    }

    /** With another name for the table, or for one of its columns. */
    public Table renaming(String from, String to) {
        var former = new HashMap<>(formerNames);
        former.put(to, from);
        return new Table(
                name.equals(from) ? to : name,
                columns.stream()
                        .map(old ->
                                old.name.equals(from) ? new Column(to, old.type, old.notNull, old.defaultValue) : old)
                        .toList(),
                keyWidth,
                former);
    }

    private String comment(String named) {
        return formerNames.containsKey(named) ? " /* renamed from %s */".formatted(formerNames.get(named)) : "";
    }
}
