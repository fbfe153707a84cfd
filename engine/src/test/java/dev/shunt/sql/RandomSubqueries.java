package dev.shunt.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Draws queries over the sample's tables, with subqueries of every kind that refer to any level around them. */
final class RandomSubqueries {
    private static final List<String> TABLES = List.of(
            "(SELECT id AS k, a AS p, b AS q FROM t)",
            "(SELECT id AS k, a AS p, c AS q FROM u)",
            "(SELECT k, j AS p, z AS q FROM w)");

    private final Random random;
    private int aliases;

    RandomSubqueries(long seed) {
        this.random = new Random(seed);
    }

    String query() {
        From from = from(List.of(), 1);
        List<String> visible = from.columns();
        return random.nextBoolean()
                ? "SELECT * FROM %s WHERE %s".formatted(from.sql(), nestedCondition(visible, 2))
                : "SELECT *, %s, %s FROM %s".formatted(nestedCondition(visible, 2), scalar(visible, 2), from.sql());
    }

    private record From(String sql, List<String> columns) {}

    private From from(List<String> outer, int depth) {
        From left = table(outer, depth);
        if (random.nextInt(4) > 0) {
            return left;
        }
        String kind = pick("JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN", "JOIN LATERAL", "LEFT JOIN LATERAL");
        From right = table(kind.endsWith("LATERAL") ? plus(outer, left.columns()) : outer, depth);
        List<String> both = plus(left.columns(), right.columns());
        String extra = random.nextBoolean() ? "" : " AND " + comparison(both, plus(outer, both));
        return new From(
                "%s %s %s ON %s = %s%s"
                        .formatted(left.sql(), kind, right.sql(), pick(left.columns()), pick(right.columns()), extra),
                both);
    }

    private From table(List<String> outer, int depth) {
        String alias = "x" + aliases++;
        if (depth > 0 && random.nextInt(3) == 0) {
            return new From("(%s) %s (p)".formatted(column(outer, depth - 1), alias), List.of(alias + ".p"));
        }
        return new From(pick(TABLES) + " " + alias, List.of(alias + ".k", alias + ".p", alias + ".q"));
    }

    /** A query with one column. */
    private String column(List<String> outer, int depth) {
        From from = from(outer, depth);
        String value = value(from.columns(), outer);
        String own = pick(from.columns());
        String rest = rest(from, outer, depth);
        return switch (random.nextInt(12)) {
            case 0 -> "SELECT DISTINCT %s %s".formatted(value, rest);
            case 1 -> "SELECT %s %s GROUP BY %s".formatted(aggregate(from, outer), rest, own);
            case 2 -> "SELECT %s %s".formatted(aggregate(from, outer), rest);
            case 3 -> "SELECT %s %s GROUP BY 1 HAVING count(*) %s".formatted(own, rest, bound(outer));
            case 4 -> "SELECT %s %s ORDER BY 1 LIMIT 2 OFFSET %d".formatted(value, rest, random.nextInt(2));
            // OFFSET 0 changes no row. Without it PostgreSQL 15.18 can be wrong: see journal/subqueries.md.
            case 5 -> "SELECT rank() OVER (ORDER BY %s) %s OFFSET 0".formatted(value, rest);
            case 6 -> "SELECT count(*) OVER (PARTITION BY %s) %s OFFSET 0".formatted(value, rest);
            case 7 ->
                "SELECT %s %s %s %s (%s)"
                        .formatted(
                                value, rest, pick("UNION", "INTERSECT", "EXCEPT"), pick("", "ALL"), column(outer, 0));
            default -> "SELECT %s %s".formatted(value, rest);
        };
    }

    private String scalar(List<String> outer, int depth) {
        From from = from(outer, depth - 1);
        String rest = rest(from, outer, depth - 1);
        return switch (random.nextInt(4)) {
            case 0 -> "(SELECT %s %s ORDER BY 1 DESC LIMIT 1)".formatted(value(from.columns(), outer), rest);
            case 1 -> "(SELECT %s %s HAVING count(*) %s)".formatted(aggregate(from, outer), rest, bound(outer));
            default -> "(SELECT %s %s)".formatted(aggregate(from, outer), rest);
        };
    }

    private String rest(From from, List<String> outer, int depth) {
        var conditions = new ArrayList<>(List.of("true"));
        List<String> visible = plus(outer, from.columns());
        for (int count = random.nextInt(3); count > 0; count--) {
            conditions.add(
                    switch (random.nextInt(6)) {
                        case 0, 1 -> depth > 0 ? nestedCondition(visible, depth) : comparison(visible, visible);
                        case 2 -> comparison(from.columns(), visible);
                        default -> pick(from.columns()) + " = " + pick(outer.isEmpty() ? visible : outer);
                    });
        }
        return "FROM " + from.sql() + " WHERE " + String.join(" AND ", conditions);
    }

    private String nestedCondition(List<String> visible, int depth) {
        String value = pick(visible);
        String not = pick("", "NOT ");
        return switch (random.nextInt(8)) {
            case 0, 1 -> "%sEXISTS (%s)".formatted(not, column(visible, depth - 1));
            case 2, 3 -> "%s %sIN (%s)".formatted(value, not, column(visible, depth - 1));
            case 4 -> "%s %s %s (%s)".formatted(value, operator(), pick("ANY", "ALL"), column(visible, depth - 1));
            case 5 -> "%s %s %s".formatted(value, operator(), scalar(visible, depth));
            case 6 -> {
                From from = from(visible, depth - 1);
                yield "(%s, %s) %sIN (SELECT %s, %s %s)"
                        .formatted(
                                value,
                                pick(visible),
                                not,
                                pick(from.columns()),
                                pick(from.columns()),
                                rest(from, visible, 0));
            }
            default ->
                "%s(%s %s %s)"
                        .formatted(not, nestedCondition(visible, 1), pick("AND", "OR"), nestedCondition(visible, 1));
        };
    }

    private String aggregate(From from, List<String> outer) {
        return pick("count(", "count(DISTINCT ", "sum(", "min(", "max(") + value(from.columns(), outer) + ")";
    }

    private String value(List<String> own, List<String> outer) {
        return switch (random.nextInt(8)) {
            case 0 -> pick(own) + " + " + pick(plus(own, outer));
            case 1 -> "coalesce(" + pick(own) + ", 1)";
            default -> pick(own);
        };
    }

    private String comparison(List<String> left, List<String> right) {
        return switch (random.nextInt(5)) {
            case 0 -> pick(left) + " IS NOT DISTINCT FROM " + pick(right);
            case 1 -> "(" + pick(left) + " > 1 OR " + pick(right) + " IS NULL)";
            default -> pick(left) + " " + operator() + " " + pick(right);
        };
    }

    private String bound(List<String> outer) {
        return operator() + " " + pick(plus(outer, List.of("0", "1", "2")));
    }

    private String operator() {
        return pick("=", "<>", "<", "<=", ">", ">=");
    }

    private String pick(String... choices) {
        return pick(List.of(choices));
    }

    private String pick(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static List<String> plus(List<String> first, List<String> second) {
        var both = new ArrayList<>(first);
        both.addAll(second);
        return both;
    }
}
