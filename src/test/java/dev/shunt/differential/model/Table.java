package dev.shunt.differential.model;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;

/** A base table whose first {@code keyWidth} columns are its key. */
public record Table(String name, List<Column> columns, int keyWidth) {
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
                .formatted(name, columns.stream().map(Column::sql).collect(joining(", ")), String.join(", ", key()));
    }
}
