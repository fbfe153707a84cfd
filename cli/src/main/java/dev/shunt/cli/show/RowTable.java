package dev.shunt.cli.show;

import dev.shunt.inspect.Inspection.Example;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Rows in aligned columns, each with a sign for the side that has it. */
public final class RowTable {
    private RowTable() {}

    /** Each line begins with a line break. Empty if there are no rows. */
    public static String of(List<String> columns, List<Example> rows) {
        if (rows.isEmpty()) {
            return "";
        }
        var lines = new ArrayList<List<String>>();
        lines.add(Stream.concat(Stream.of(""), columns.stream()).toList());
        for (Example row : rows) {
            String sign = Math.abs(row.surplus()) > 1 ? "%+d".formatted(row.surplus()) : row.surplus() < 0 ? "-" : "+";
            lines.add(Stream.concat(
                            Stream.of(sign),
                            row.values().stream()
                                    .map(value -> value.map(RowTable::shown).orElse("NULL")))
                    .toList());
        }
        var format = new StringBuilder();
        IntStream.rangeClosed(0, columns.size())
                .forEach(column -> format.append("  %-")
                        .append(lines.stream()
                                .mapToInt(line -> line.get(column).length())
                                .reduce(1, Math::max))
                        .append('s'));
        return lines.stream()
                .map(line -> "\n" + format.toString().formatted(line.toArray()).stripTrailing())
                .collect(Collectors.joining());
    }

    /** Spaces at its ends would not be seen, and two rows that differ would look the same. */
    private static String shown(String value) {
        return value.equals(value.strip()) ? value : '"' + value + '"';
    }
}
