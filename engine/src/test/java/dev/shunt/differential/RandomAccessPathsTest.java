package dev.shunt.differential;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.Relation;
import dev.shunt.differential.model.Dice;
import dev.shunt.query.KeptPlan;
import dev.shunt.testing.RigGraph;
import dev.shunt.value.Type;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * An answer does not depend on the way to it: by a key, an index or a foreign key; from a kept plan or a new one; with a short
 * list or a long one; on one shard or several. Each is compared with a scan of one shard, in which the column is no key.
 */
class RandomAccessPathsTest {
    private static final int VALUES = 120;
    private static final int ROWS = 600;
    private static final Pattern PARAMETER = Pattern.compile("\\$(\\d+)");

    /** @param others types of the values that it can be compared with */
    private record KeyType(String name, IntFunction<String> value, List<String> others) {
        KeyType(String name, IntFunction<String> value, String... others) {
            this(name, value, List.of(others));
        }

        boolean canBeIndexed() {
            return !name.equals("JSONB") && !name.endsWith("[]");
        }

        boolean isText() {
            return others.contains("TEXT") || name.equals("TEXT");
        }
    }

    private static final List<KeyType> TYPES = List.of(
            new KeyType("CHAR(5)", RandomAccessPathsTest::word, "TEXT", "CHAR(8)", "VARCHAR"),
            new KeyType("VARCHAR(5)", RandomAccessPathsTest::word, "TEXT", "CHAR(8)"),
            new KeyType("TEXT", n -> word(n / 2) + " ".repeat(n % 2), "VARCHAR", "CHAR(8)"),
            new KeyType("SMALLINT", n -> "" + (n - 20), "BIGINT", "NUMERIC", "REAL"),
            new KeyType("INT", n -> "" + (n - 20) * 300, "BIGINT", "NUMERIC(12, 2)", "FLOAT8"),
            new KeyType("BIGINT", n -> "" + (n - 20) * 5_000_000_000L, "NUMERIC", "FLOAT8"),
            new KeyType("NUMERIC", n -> (n - 20) + ".5" + "0".repeat(n % 3), "NUMERIC(9, 0)", "FLOAT8"),
            new KeyType("NUMERIC(8, 2)", n -> "" + (n - 20), "INT", "NUMERIC"),
            new KeyType("REAL", n -> n == 0 ? "NaN" : "" + (n - 20) / 10.0, "FLOAT8"),
            new KeyType("FLOAT8", n -> n == 20 ? "-0" : "" + (n - 20) / 4.0, "REAL", "NUMERIC"),
            new KeyType("DATE", n -> LocalDate.ofEpochDay(n - 20).toString(), "TIMESTAMP", "TIMESTAMPTZ"),
            new KeyType("TIMESTAMP", RandomAccessPathsTest::moment, "DATE", "TIMESTAMPTZ"),
            new KeyType("TIMESTAMPTZ", RandomAccessPathsTest::moment, "DATE", "TIMESTAMP"),
            new KeyType("TIME", n -> "%d:%d0".formatted(n / 6, n % 6)),
            new KeyType("INTERVAL", n -> n % 2 == 0 ? (n - 20) + " days" : (n - 20) * 24 + " hours"),
            new KeyType("UUID", n -> "%02x".formatted(2 * n).repeat(16)),
            new KeyType("BOOLEAN", n -> "" + (n % 2 == 0)),
            new KeyType("JSONB", n -> n % 2 == 0 ? "{\"a\": %d}".formatted(n) : n + ".0"),
            new KeyType("INT[]", n -> "{%d%s}".formatted(n / 2 - 9, ",1".repeat(n % 2))),
            new KeyType("TEXT[]", n -> "{%s}".formatted(word(n))));

    @Test
    void everyWayGivesTheSameRows() throws Exception {
        Seeds.run(TYPES.size(), (dice, _) -> compare(dice, TYPES.get(Math.floorMod(dice.seed(), TYPES.size()))));
    }

    private static void compare(Dice dice, KeyType type) {
        String view = "k " + (type.isText() ? "LIKE 'D%'" : ">= '" + type.value.apply(dice.between(0, VALUES)) + "'");
        try (var plain = new RigGraph("""
                    CREATE TABLE facts (k %1$s, id INT PRIMARY KEY, n INT);
                    CREATE TABLE names (k %1$s, name INT PRIMARY KEY);
                    """.formatted(type.name), 1);
                var keyed = new RigGraph(
                        """
                    CREATE TABLE by_key (k %1$s, id INT, n INT, PRIMARY KEY (k, id));
                    CREATE TABLE by_second (k %1$s, id INT, n INT, PRIMARY KEY (n, k, id));
                    CREATE TABLE indexed (k %1$s, id INT PRIMARY KEY, n INT);
                    CREATE INDEX ON indexed (%2$s);
                    CREATE TABLE facts (k %1$s, id INT PRIMARY KEY, n INT);
                    CREATE TABLE names (k %1$s PRIMARY KEY, name INT);
                    CREATE MATERIALIZED VIEW named AS SELECT facts.*, name FROM facts JOIN names ON names.k = facts.k;
                    CREATE MATERIALIZED VIEW filtered AS SELECT * FROM by_key WHERE %3$s;
                    """.formatted(
                                        type.name,
                                        type.canBeIndexed() ? dice.oneOf("k, n", "k DESC, n", "k NULLS FIRST") : "n",
                                        view),
                        dice.oneOf(1, 3, 18))) {
            List<List<String>> rows = IntStream.range(0, ROWS)
                    .mapToObj(id ->
                            List.of(type.value.apply(dice.between(0, dice.oneOf(5, VALUES))), "" + id, "" + id % 3))
                    .toList();
            List<String> keys = IntStream.range(0, VALUES - 10)
                    .mapToObj(type.value)
                    .distinct()
                    .toList();
            List<List<String>> names = keys.stream()
                    .map(key -> List.of(key, "" + keys.indexOf(key)))
                    .toList();
            List.of("by_key", "by_second", "indexed", "facts").forEach(table -> keyed.insert(table, rows));
            keyed.insert("names", names);
            plain.insert("facts", rows);
            plain.insert("names", names);
            for (int count = 0; count < 60; count++) {
                String read = dice.oneOf("by_key", "by_second", "indexed", "named", "named", "filtered");
                String meant = switch (read) {
                    case "named" -> "(SELECT facts.* FROM facts JOIN names ON names.k = facts.k) AS named";
                    case "filtered" -> "(SELECT * FROM facts WHERE %s) AS filtered".formatted(view);
                    default -> "facts";
                };
                String query = query(dice, type);
                compareRuns(dice, type, keyed, query.replace("@", read), plain, query.replace("@", meant));
            }
        }
    }

    private static void compareRuns(
            Dice dice, KeyType type, RigGraph keyed, String asked, RigGraph plain, String meant) {
        int count = (int) PARAMETER.matcher(asked).results().count();
        Relation prepared = keyed.bind(asked, Collections.nCopies(count, Type.TEXT));
        var kept = new KeptPlan();
        for (int run = 0; run < 5; run++) {
            int first = dice.between(0, VALUES);
            int distinct = dice.oneOf(2, 30, VALUES, VALUES);
            List<Object> values = IntStream.range(0, count)
                    .<Object>mapToObj(index -> type.value.apply((first + 7 * (index % distinct)) % VALUES))
                    .toList();
            List<List<String>> expected = plain.query(withLiterals(meant, values));
            String literal = withLiterals(asked, values);
            assertThat(keyed.query(literal)).as("%s: %s", type.name, literal).isEqualTo(expected);
            assertThat(keyed.run(prepared, values, kept))
                    .as("%s, prepared: %s", type.name, literal)
                    .isEqualTo(expected);
        }
    }

    /** With {@code @} for what it reads. */
    private static String query(Dice dice, KeyType type) {
        String cast = "::" + (type.others.isEmpty() || dice.percent(70) ? type.name : dice.pick(type.others));
        var conditions = new ArrayList<>(List.of(
                "k %s $1%s".formatted(dice.oneOf("=", "<", "<=", ">", ">=", "<>"), cast),
                "$1%s %s k".formatted(cast, dice.oneOf("=", "<", ">=")),
                "k BETWEEN $1%1$s AND $2%1$s".formatted(cast),
                "(k < $1%1$s OR k = $2%1$s)".formatted(cast),
                "(k, id) %s ($1%s, %d)".formatted(dice.oneOf("<", ">="), cast, ROWS / 2)));
        for (int length : List.of(3, 64, 65, 100)) {
            conditions.add(IntStream.rangeClosed(1, length)
                    .mapToObj(index -> "$" + index + cast)
                    .collect(joining(", ", "k IN (", ")")));
        }
        if (type.isText()) {
            conditions.addAll(List.of(
                    "k LIKE left($1, %d) || '%s'".formatted(dice.between(0, 3), dice.oneOf("%", "_%", "%E%", " %", "")),
                    "k LIKE '%s'".formatted(dice.oneOf("D%", "DE%", "%E", "D\\_%")),
                    "starts_with(k, left($1, 2))"));
        }
        String where = " FROM @ WHERE " + dice.pick(conditions) + dice.oneOf("", "", " AND n = 1", " AND n IN (0, 2)");
        String order = dice.oneOf("id", "id DESC", "id DESC", "k, id", "k DESC, id DESC", "k DESC, id", "n, k, id");
        return dice.percent(20)
                ? "SELECT count(*), sum(id)" + where
                : "SELECT id, k" + where + " ORDER BY " + order
                        + dice.oneOf("", " LIMIT 5", " LIMIT 5", " LIMIT 60 OFFSET 3");
    }

    private static String withLiterals(String query, List<Object> values) {
        return PARAMETER
                .matcher(query)
                .replaceAll(found ->
                        Matcher.quoteReplacement("'" + values.get(Integer.parseInt(found.group(1)) - 1) + "'"));
    }

    private static String word(int number) {
        return Integer.toString(number, 4)
                .replace('0', 'D')
                .replace('1', 'E')
                .replace('2', '_')
                .replace('3', 'é')
                .replaceFirst("^E", "DE");
    }

    private static String moment(int number) {
        return LocalDate.ofEpochDay(number / 2 - 9) + (number % 2 == 0 ? " 00:00" : " 12:30");
    }
}
