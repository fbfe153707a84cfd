package dev.shunt.sources.compare;

import dev.shunt.algebra.TableDefinition;
import dev.shunt.sources.compare.OriginServer.Column;
import dev.shunt.sources.sink.ColumnMatcher;
import dev.shunt.value.Type;
import dev.shunt.value.Type.Kind;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Pairs a table's columns with its origin's, and says how each is compared. Columns go by their numbers here. */
final class ComparedColumns {
    /** A refusal advises the first of these that would do. */
    private static final List<Kind> ADVISED = List.of(
            Kind.NUMERIC, Kind.DOUBLE, Kind.REAL, Kind.TIMESTAMPTZ, Kind.TIME, Kind.INTERVAL, Kind.BOOLEAN, Kind.TEXT);

    private final OriginServer server;
    private final BytesAs bytes;
    private final TableDefinition table;
    private final List<Column> columns;
    private final ColumnMatcher.Match match;

    /** @param columns all that the table has there */
    ComparedColumns(
            OriginServer server, BytesAs bytes, TableDefinition table, ColumnMatcher matcher, List<Column> columns) {
        this.server = server;
        this.bytes = bytes;
        this.table = table;
        this.columns = columns;
        match = matcher.find(columns.stream().map(Column::name).toList());
    }

    ColumnMatcher.Match match() {
        return match;
    }

    /** Its schema and its name. */
    List<String> tableThere() {
        return List.of(columns.getFirst().schema(), columns.getFirst().table());
    }

    /** Those that the origin has, beginning with the key's in the order of its index there. */
    List<Integer> followed() {
        return Stream.concat(
                        table.primaryKey().stream()
                                .filter(column -> match.field(column) != null)
                                .sorted(Comparator.comparingInt(
                                        column -> there(column).keyRank())),
                        IntStream.range(0, table.columns().size()).boxed())
                .distinct()
                .filter(column -> match.field(column) != null)
                .toList();
    }

    Column there(int column) {
        return columns.get(match.among().indexOf(match.field(column)));
    }

    /** Empty only if there is a {@link #refusal}. */
    Optional<Form> formOf(int column) {
        Type here = table.columns().get(column).type();
        return formOf(column, here.kind()).filter(_ -> !server.roundsUnevenly(there(column), here));
    }

    private Optional<Form> formOf(int column, Kind here) {
        return server.formOf(there(column).type(), here.family(), bytes)
                .filter(form -> form.lookup().isPresent() || !table.primaryKey().contains(column));
    }

    /** Why the table cannot be followed, if some column cannot be compared. */
    Optional<String> refusal() {
        return followed().stream()
                .filter(column -> formOf(column).isEmpty())
                .findFirst()
                .map(this::refusalOf)
                .or(() -> table.primaryKey().stream()
                        .filter(column -> !table.hasRowId()
                                && match.field(column) == null
                                && !match.lacking().contains(column))
                        .findFirst()
                        .map(column ->
                                "column %s of %s is in its key, and so must come from the origin; take it out of local-columns"
                                        .formatted(table.columns().get(column).name(), table.name())));
    }

    private String refusalOf(int column) {
        Column there = there(column);
        String name = table.columns().get(column).name();
        String otherType = Stream.concat(ADVISED.stream(), ADVISED.stream().flatMap(kind -> kind.array().stream()))
                .filter(kind -> formOf(column, kind).isPresent())
                .findFirst()
                .map(kind -> "make it %s here".formatted(Type.of(kind).sqlName()))
                .orElse("give it another type there");
        return server.objectionTo(there)
                .map(why -> "column %s of %s at the origin %s".formatted(there.name(), there.table(), why))
                .orElse(
                        "column %s of %s cannot be compared with the origin's %s, so a lost change would go unnoticed; %s, or %s"
                                .formatted(
                                        name,
                                        table.name(),
                                        there.type(),
                                        otherType,
                                        table.primaryKey().contains(column)
                                                ? "declare follows = \"topic\" in place of the connector"
                                                : "list it in local-columns." + table.name()));
    }
}
