package dev.shunt.rehearsal;

import dev.shunt.value.KeyCodec;
import dev.shunt.value.ValueText;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;

/** The rows, as text, by which one multiset differs from the expected. Values that SQL calls equal are the same. */
record RowDifference(List<String> missing, List<String> surplus) {
    private static final int ROWS_SHOWN = 3;

    static RowDifference between(List<Object[]> expected, List<Object[]> actual) {
        var unmatched = new LinkedHashMap<ByteBuffer, Deque<Object[]>>();
        expected.forEach(row ->
                unmatched.computeIfAbsent(keyOf(row), _ -> new ArrayDeque<>()).add(row));
        var surplus = new ArrayList<String>();
        for (Object[] row : actual) {
            Deque<Object[]> equal = unmatched.get(keyOf(row));
            if (equal == null || equal.poll() == null) {
                surplus.add(text(row));
            }
        }
        return new RowDifference(
                unmatched.values().stream()
                        .flatMap(Deque::stream)
                        .map(RowDifference::text)
                        .toList(),
                surplus);
    }

    boolean isEmpty() {
        return missing.isEmpty() && surplus.isEmpty();
    }

    String describe() {
        return "it lacks %s and has too many of %s".formatted(shown(missing), shown(surplus));
    }

    /** As in a VALUES list. */
    static String text(Object[] row) {
        return Arrays.stream(row)
                .map(value ->
                        value == null ? "NULL" : "'" + ValueText.format(value).replace("'", "''") + "'")
                .collect(Collectors.joining(", ", "(", ")"));
    }

    private static String shown(List<String> rows) {
        return rows.isEmpty()
                ? "none"
                : String.join(", ", rows.subList(0, Math.min(ROWS_SHOWN, rows.size())))
                        + (rows.size() > ROWS_SHOWN ? ", ..." : "");
    }

    private static ByteBuffer keyOf(Object[] row) {
        return ByteBuffer.wrap(KeyCodec.encode(row));
    }
}
