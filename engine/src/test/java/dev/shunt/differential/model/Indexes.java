package dev.shunt.differential.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;

/** The indexes of one version of a graph. They follow from the seed and the columns' names, so most outlive an edit of their view. */
public record Indexes(List<Index> all) {
    record Key(String column, boolean descending, boolean nullsFirst) {
        String sql(boolean reversed) {
            return column
                    + (descending != reversed ? " DESC" : "")
                    + (nullsFirst != reversed ? " NULLS FIRST" : " NULLS LAST");
        }
    }

    public static Indexes of(Dice run, Schema schema) {
        var all = new ArrayList<Index>();
        for (String relation : run.drawsIndexes() ? schema.names() : List.<String>of()) {
            for (String name : List.of(relation + "_first", relation + "_second")) {
                List<String> columns = schema.columns(relation).stream()
                        .filter(column -> Domain.of(column) != Domain.JSONB && Domain.of(column) != Domain.ARRAY)
                        .sorted(Comparator.comparingInt(
                                column -> new Dice(Objects.hash(run.seed(), name, column)).between(0, 1 << 30)))
                        .toList();
                var dice = new Dice(Objects.hash(run.seed(), name));
                if (!columns.isEmpty() && dice.percent(65)) {
                    all.add(new Index(dice, name, relation, columns));
                }
            }
        }
        return new Indexes(all);
    }

    public static final class Index {
        private final String name;
        private final String relation;
        private final List<String> columns;
        private final List<Key> key;
        private final boolean includes;
        private final Optional<String> predicate;
        private final int spread;

        private Index(Dice dice, String name, String relation, List<String> columns) {
            this.name = name;
            this.relation = relation;
            this.columns = columns;
            includes = dice.percent(20);
            spread = dice.between(0, 3);
            predicate = dice.percent(25) ? Optional.of(test(dice, columns.getLast())) : Optional.empty();
            key = columns.stream()
                    .limit(dice.between(1, 3))
                    .map(column -> key(dice, column))
                    .toList();
        }

        public String name() {
            return name;
        }

        public String relation() {
            return relation;
        }

        public String sql() {
            return "CREATE INDEX %s ON %s (%s)%s%s%s"
                    .formatted(
                            name,
                            relation,
                            order(key, false),
                            includes ? " INCLUDE (" + columns.getLast() + ")" : "",
                            spread > 0 ? " WITH (spread = " + spread + ")" : "",
                            predicate.map(" WHERE "::concat).orElse(""));
        }

        /** A read that this index is likely to serve. */
        public String drawRead(Dice dice) {
            var conditions = new ArrayList<>(
                    List.of(predicate.filter(_ -> dice.percent(85)).orElse("true")));
            int fixed = dice.between(0, key.size());
            key.subList(0, fixed).forEach(part -> conditions.add(equality(dice, part.column)));
            List<String> rest = key.stream().skip(fixed).map(Key::column).toList();
            if (!rest.isEmpty()) {
                conditions.addAll(dice.several(
                        0, 2, () -> dice.percent(30) ? afterRow(dice, rest) : test(dice, rest.getFirst())));
            }
            String from = " FROM " + relation + " WHERE " + String.join(" AND ", conditions);
            var order = new ArrayList<>(key.subList(dice.between(0, fixed), dice.between(fixed, key.size())));
            columns.stream().skip(key.size()).limit(dice.between(0, 1)).forEach(column -> order.add(key(dice, column)));
            if (order.isEmpty() || dice.percent(35)) {
                return "SELECT " + dice.oneOf("*", "*", "count(*) AS i_0", columns.getLast()) + from;
            }
            // Rows that tie agree in these columns, but for the scale of a number.
            String shown = order.stream()
                    .map(part -> part.column + (Domain.of(part.column) == Domain.MIXED ? " AS p_" + part.column : ""))
                    .collect(Collectors.joining(", "));
            return "SELECT %s%s ORDER BY %s LIMIT %d OFFSET %d"
                    .formatted(shown, from, order(order, dice.percent(50)), dice.between(1, 3), dice.between(0, 1));
        }
    }

    private static Key key(Dice dice, String column) {
        return new Key(column, dice.percent(50), dice.percent(50));
    }

    private static String order(List<Key> keys, boolean reversed) {
        return keys.stream().map(key -> key.sql(reversed)).collect(Collectors.joining(", "));
    }

    private static String equality(Dice dice, String column) {
        Domain domain = Domain.of(column);
        return dice.oneOf(
                column + " = " + domain.literal(dice),
                column + " IN (" + String.join(", ", dice.several(3, 5, () -> domain.literal(dice))) + ")",
                domain == Domain.BOOLEAN ? dice.oneOf("", "NOT ") + column : column + " IS NULL");
    }

    private static String test(Dice dice, String column) {
        Domain domain = Domain.of(column);
        String compared = column + comparison(dice) + domain.literal(dice);
        return dice.oneOf(
                compared,
                domain.literal(dice) + comparison(dice) + column,
                "(" + compared + " OR " + equality(dice, column) + ")",
                column
                        + (domain == Domain.TEXT
                                ? " LIKE " + dice.oneOf("'a%'", "'a_'", "'%c'", "'é%'", "'\\a%'")
                                : " IS NOT NULL"));
    }

    private static String afterRow(Dice dice, List<String> columns) {
        return "(" + String.join(", ", columns) + ")" + comparison(dice)
                + columns.stream()
                        .map(column -> Domain.of(column).literal(dice))
                        .collect(Collectors.joining(", ", "(", ")"));
    }

    private static String comparison(Dice dice) {
        return dice.oneOf(" < ", " <= ", " > ", " >= ", " <> ");
    }
}
