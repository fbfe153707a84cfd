package dev.shunt.graphtest;

import dev.shunt.algebra.Field;
import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.graphtest.UnitTest.Rows;
import dev.shunt.query.GivenRows;
import dev.shunt.sql.GraphReader;
import dev.shunt.sql.parse.DefinitionParser;
import dev.shunt.sql.syntax.Definition;
import dev.shunt.value.Interval;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.Uuid;
import dev.shunt.value.ValueText;
import dev.shunt.value.Zone;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Turns a test's rows into values, as the types of their table or view and the graph's time zone read them. */
final class Fixtures {
    /**
     * @param rows with all columns. Those that a row does not name are NULL
     * @param named the columns that some row names, or all if none does
     */
    record Table(List<Object[]> rows, SortedSet<Integer> named) {
        /** SQL calls 1 month and 30 days equal, though they lead to different dates. So intervals are compared as they are shown. */
        Object[] namedValuesOf(Object[] row) {
            return named.stream()
                    .map(column -> row[column] instanceof Interval span ? ValueText.format(span) : row[column])
                    .toArray();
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

    /** In the order of their keys, as a view takes them. Each gets a row id, by which an outer join tells it from a missing row. */
    List<Object[]> rowsOf(Rows given, TableDefinition table) {
        List<Object[]> rows = rowsOf(given, table.name(), table.fields());
        var keys = new TreeSet<byte[]>(Arrays::compareUnsigned);
        int last = table.columns().size() - 1;
        for (int index = 0; index < rows.size(); index++) {
            Object[] row = rows.get(index);
            row[last] = Objects.requireNonNullElse(row[last], new Uuid(0, index));
            Object[] key = keyOf(row, table);
            if (!Arrays.asList(key).contains(null) && !keys.add(KeyCodec.encode(key))) {
                throw new IllegalArgumentException("%s: row %d has the key of an earlier one, so %s could not hold both"
                        .formatted(given.place(), index + 1, table.name()));
            }
        }
        return rows.stream()
                .sorted(Comparator.comparing(row -> KeyCodec.encode(keyOf(row, table)), Arrays::compareUnsigned))
                .toList();
    }

    private static Object[] keyOf(Object[] row, TableDefinition table) {
        return table.primaryKey().stream().map(column -> row[column]).toArray();
    }

    List<Object[]> rowsOf(Rows given, String relation, List<Field> fields) {
        return read(given, relation, fields, this::parse).rows();
    }

    Table expected(Rows given, String relation, List<Field> fields) {
        return read(given, relation, fields, this::parseExactly);
    }

    /** An expected value that was first rounded to fit its column would equal one that it does not name. */
    private Object parseExactly(String text, Type type) {
        Object value = parse(text, type.kind().element().textual() ? type : type.unconstrained());
        if (type.kind() == Type.Kind.DATE
                && value != null
                && text.contains(":")
                && !parse(text, Type.TIMESTAMP).equals(parse(ValueText.format(value), Type.TIMESTAMP))) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "a date has no time of day, as " + text + " does");
        }
        return value;
    }

    private static int columnOf(String name, Rows given, String relation, List<String> names) {
        int column = names.indexOf(names.contains(name) ? name : name.toLowerCase(Locale.ROOT));
        if (column < 0) {
            throw new IllegalArgumentException("%s: %s has no column %s, but %s"
                    .formatted(
                            given.place(),
                            relation,
                            name,
                            names.stream()
                                    .filter(each -> !TableDefinition.isRowId(each))
                                    .collect(Collectors.joining(", "))));
        }
        return column;
    }

    private Table read(Rows given, String relation, List<Field> fields, BiFunction<String, Type, Object> parser) {
        List<String> names = fields.stream().map(Field::name).toList();
        var named = new TreeSet<Integer>();
        var rows = new ArrayList<Object[]>();
        Rows.Written written = textsOf(given);
        written.header().forEach(name -> named.add(columnOf(name, given, relation, names)));
        for (Map<String, Optional<String>> texts : written.rows()) {
            var row = new Object[fields.size()];
            var inRow = new TreeSet<Integer>();
            texts.forEach((name, text) -> {
                int column = columnOf(name, given, relation, names);
                if (!inRow.add(column)) {
                    throw new IllegalArgumentException("%s: row %d has the column %s twice"
                            .formatted(given.place(), rows.size() + 1, names.get(column)));
                }
                named.add(column);
                try {
                    row[column] =
                            parser.apply(text.orElse(null), fields.get(column).type());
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

    private Rows.Written textsOf(Rows given) {
        return switch (given) {
            case Rows.Written written -> written;
            case Rows.Own own ->
                throw new IllegalArgumentException(
                        own.place() + ": rows is missing, as only a seed's may be. For no rows, write rows: []");
            case Rows.Selected selected -> select(selected);
        };
    }

    private Rows.Written select(Rows.Selected query) {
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
        return new Rows.Written(
                query.place(), view.fields().stream().map(Field::name).toList(), rows);
    }
}
