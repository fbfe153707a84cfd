package dev.shunt.graphtest;

import dev.shunt.algebra.Field;
import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.graphtest.UnitTest.Rows;
import dev.shunt.query.GivenRows;
import dev.shunt.sql.GraphReader;
import dev.shunt.sql.parse.DefinitionParser;
import dev.shunt.sql.syntax.Definition;
import dev.shunt.value.SqlException;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import dev.shunt.value.Zone;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Turns a test's rows into values, as the types of their table or view and the graph's time zone read them. */
final class Fixtures {
    /**
     * @param rows with all columns. Those that a row does not name are NULL
     * @param named the columns that some row names, or all if none does
     */
    record Table(List<Object[]> rows, SortedSet<Integer> named) {
        Object[] namedValuesOf(Object[] row) {
            return named.stream().map(column -> row[column]).toArray();
        }
    }

    private final Optional<Definition.TimeZone> setting;
    private final Zone zone;

    Fixtures(List<SourceFile> graph) {
        setting = graph.stream()
                .flatMap(file -> DefinitionParser.parse(file.text()).stream())
                .filter(Definition.TimeZone.class::isInstance)
                .map(Definition.TimeZone.class::cast)
                .findFirst();
        zone = setting.map(set -> Zone.ofSetting(set.zone().text())).orElse(Zone.UTC);
    }

    Zone zone() {
        return zone;
    }

    Object parse(String text, Type type) {
        return ValueText.parse(text, type, zone);
    }

    Table read(Rows given, String relation, List<Field> fields) {
        List<String> names = fields.stream().map(Field::name).toList();
        var named = new TreeSet<Integer>();
        var rows = new ArrayList<Object[]>();
        for (Map<String, Optional<String>> texts : textsOf(given)) {
            var row = new Object[fields.size()];
            var inRow = new TreeSet<Integer>();
            texts.forEach((name, text) -> {
                int column = names.indexOf(names.contains(name) ? name : name.toLowerCase(Locale.ROOT));
                if (column < 0) {
                    throw new IllegalArgumentException("%s: %s has no column %s, but %s"
                            .formatted(given.place(), relation, name, String.join(", ", names)));
                }
                if (!inRow.add(column)) {
                    throw new IllegalArgumentException("%s: row %d has the column %s twice"
                            .formatted(given.place(), rows.size() + 1, names.get(column)));
                }
                named.add(column);
                try {
                    row[column] = parse(text.orElse(null), fields.get(column).type());
                } catch (SqlException unfit) {
                    throw new IllegalArgumentException(
                            "%s: row %d, column %s: %s"
                                    .formatted(given.place(), rows.size() + 1, name, unfit.getMessage()),
                            unfit);
                }
            });
            rows.add(row);
        }
        if (named.isEmpty()) {
            IntStream.range(0, fields.size()).forEach(named::add);
        }
        return new Table(rows, named);
    }

    private List<Map<String, Optional<String>>> textsOf(Rows given) {
        return switch (given) {
            case Rows.Written written -> written.rows();
            case Rows.Selected selected -> select(selected);
        };
    }

    private List<Map<String, Optional<String>>> select(Rows.Selected query) {
        var files = new ArrayList<SourceFile>();
        files.add(new SourceFile(query.place() + ", in its SQL", "CREATE VIEW fixture AS " + query.sql()));
        setting.ifPresent(set -> files.add(new SourceFile("zone", set.sql())));
        ViewDefinition view = new GraphReader().read(files).views().getLast();
        var rows = new ArrayList<Map<String, Optional<String>>>();
        for (Object[] values : new GivenRows().evaluate(view.query())) {
            var row = new LinkedHashMap<String, Optional<String>>();
            for (int column = 0; column < values.length; column++) {
                row.put(
                        view.fields().get(column).name(),
                        Optional.ofNullable(values[column]).map(value -> ValueText.format(value, zone)));
            }
            rows.add(row);
        }
        return rows;
    }
}
