package dev.shunt.team;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One text of one view. Its rows begin with its stamp, so a read shows which text it was of. No view is ever empty. */
record Edition(String view, int stamp, String body) {
    static final String TABLE = "CREATE TABLE sales (id INT PRIMARY KEY, shop INT, item INT, amount INT);";

    /** Each of the totals has a reader, and every two of those have a common one. Inputs come first. */
    static final List<String> VIEWS = Stream.of(numbered("totals", 6), numbered("reader", 6), numbered("both", 3))
            .flatMap(List::stream)
            .toList();

    private static final List<String> KEYS = List.of("shop", "item", "amount / 10", "id % 5", "shop + item");
    private static final List<String> AGGREGATES =
            List.of("sum(amount)", "max(amount)", "min(item)", "count(DISTINCT item)");

    static Edition draw(String view, int stamp, Random random) {
        int number = view.charAt(view.length() - 1) - '0';
        String body = switch (view.substring(0, view.length() - 1)) {
            case "totals" ->
                "%s AS k, count(*) AS n, %s AS x FROM sales WHERE amount >= %d GROUP BY 2"
                        .formatted(pick(KEYS, random), pick(AGGREGATES, random), 10 * random.nextInt(3));
            case "reader" ->
                random.nextBoolean()
                        ? "k, n > %d AS large FROM totals%d".formatted(random.nextInt(40), number)
                        : "k %% %d AS k, max(x) > 50 AS large FROM totals%d GROUP BY 2"
                                .formatted(2 + random.nextInt(3), number);
            default ->
                "count(*) AS pairs FROM reader%d a %s reader%d b ON a.k = b.k AND b.large"
                        .formatted(2 * number, pick(List.of("JOIN", "LEFT JOIN"), random), 2 * number + 1);
        };
        return new Edition(view, stamp, body);
    }

    /** An edit that needs no new state. */
    Edition restamped(int other) {
        return new Edition(view, other, body);
    }

    String query() {
        return "SELECT %d AS stamp, %s".formatted(stamp, body);
    }

    String sql() {
        return "CREATE MATERIALIZED VIEW %s AS %s;\n".formatted(view, query());
    }

    private static List<String> numbered(String name, int count) {
        return IntStream.range(0, count).mapToObj(number -> name + number).toList();
    }

    private static String pick(List<String> choices, Random random) {
        return choices.get(random.nextInt(choices.size()));
    }
}
