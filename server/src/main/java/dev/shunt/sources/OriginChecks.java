package dev.shunt.sources;

import dev.shunt.admin.SourceSpec;
import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.sources.compare.OriginTables;
import dev.shunt.sources.connector.ConnectorCheck;
import dev.shunt.sources.kafka.KafkaReader;
import dev.shunt.sources.postgres.PostgresReader;
import dev.shunt.sources.sink.ColumnMatcher;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sql.GraphReader;
import dev.shunt.sql.text.GraphText;
import dev.shunt.value.SqlException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Asks a source's origin, before anything is applied, whether the source would stop. It asks only about what is to change, so a source
 * that has stopped already holds up no other edit.
 */
final class OriginChecks {
    private final Catalog live;
    private final List<SourceFile> definitions;

    /** {@code definitions} are those that are to replace or join the live ones. */
    OriginChecks(Catalog live, List<SourceFile> definitions) {
        this.live = live;
        this.definitions = definitions;
    }

    Optional<String> refusalOf(SourceSpec spec, boolean isChanged) {
        try {
            List<TableDefinition> tables = tablesOf(spec).stream()
                    .filter(table -> isChanged
                            || !live.table(table.name())
                                    .map(TableDefinition::fields)
                                    .equals(Optional.of(table.fields())))
                    .toList();
            if (isChanged && spec.kafka().isPresent()) {
                return refusalOfConnector(spec, tables)
                        .or(() -> refusalBehindConnector(spec, tables, OriginTables::refusalOf))
                        .or(() -> refusalOfNewKeys(spec));
            } else if (spec.kafka().isPresent()) {
                return refusalOfNewDemands(spec, tables)
                        .or(() -> refusalBehindConnector(spec, tables, OriginTables::refusalOf))
                        .or(() -> refusalOfNewKeys(spec));
            }
            var matchers = new TreeMap<String, ColumnMatcher>();
            tables.forEach(table -> matchers.put(spec.tables().get(table.name()), ColumnMatcher.of(spec, table)));
            return spec.postgres()
                    .filter(_ -> !tables.isEmpty())
                    .flatMap(server -> PostgresReader.findLackingColumn(server, matchers))
                    .or(() -> refusalOfNewKeys(spec));
        } catch (Halt halt) {
            return Optional.of(halt.getMessage());
        } catch (SqlException _) {
            // The planner tells of a mistake in the SQL, and better.
            return Optional.empty();
        }
    }

    /** A key that the origin does not keep unique, or does not send, would stop the source at the swap. */
    private Optional<String> refusalOfNewKeys(SourceSpec spec) {
        List<TableDefinition> rekeyed = tablesOf(spec).stream()
                .filter(table -> !table.hasRowId()
                        && live.table(table.name())
                                .filter(old -> !keyOf(old).equals(keyOf(table)))
                                .isPresent())
                .toList();
        return rekeyed.isEmpty() || spec.postgres().isEmpty()
                ? refusalBehindConnector(spec, rekeyed, OriginTables::refusalOfKey)
                : PostgresReader.findObstacle(
                        spec, rekeyed.stream().map(OriginChecks::unstored).toList());
    }

    private static Set<String> keyOf(TableDefinition table) {
        return table.primaryKey().stream().map(namesOf(table)::get).collect(Collectors.toSet());
    }

    private static Catalog.Writable unstored(TableDefinition table) {
        var store = new Store.Table(
                new StoreId(0),
                table.primaryKey(),
                table.columns().stream()
                        .map(TableDefinition.ColumnDefinition::defaultValue)
                        .toList());
        return new Catalog.Writable(
                table, store, IntStream.range(0, table.columns().size()).boxed().toList());
    }

    private Optional<String> refusalOfConnector(SourceSpec spec, List<TableDefinition> tables) {
        Optional<String> refusal = switch (ConnectorCheck.of(spec, tables)) {
            case ConnectorCheck.Failed failed -> Optional.of(failed.why());
            case ConnectorCheck.Passed passed -> ConnectorCheck.lackOfLogin(spec, passed.settings());
            case ConnectorCheck.Unknown _ -> ConnectorCheck.lackOfLogin(spec, Optional.empty());
        };
        return refusal.or(() -> spec.kafka().flatMap(SourceSpec.Kafka::origin).flatMap(OriginTables::refusalOf));
    }

    /** A first column of some type may need a setting that the connector could do without so far. */
    private Optional<String> refusalOfNewDemands(SourceSpec spec, List<TableDefinition> edited) {
        List<TableDefinition> before = spec.tables().keySet().stream()
                .flatMap(name -> live.table(name).stream())
                .toList();
        return !edited.isEmpty()
                        && ConnectorCheck.of(spec, edited) instanceof ConnectorCheck.Failed failed
                        && ConnectorCheck.of(spec, before) instanceof ConnectorCheck.Passed
                ? Optional.of(failed.why())
                : Optional.empty();
    }

    private interface TableCheck {
        Optional<String> refusalOf(
                OriginTables.Connector origin, String topic, TableDefinition table, ColumnMatcher matcher);
    }

    private Optional<String> refusalBehindConnector(SourceSpec spec, List<TableDefinition> tables, TableCheck check) {
        Optional<SourceSpec.Login> login = spec.kafka().flatMap(SourceSpec.Kafka::origin);
        if (login.isEmpty()
                || tables.isEmpty()
                || !(ConnectorCheck.of(spec, tables) instanceof ConnectorCheck.Passed passed)) {
            return Optional.empty();
        }
        return passed.settings()
                .map(settings -> KafkaReader.originOf(login.get(), settings))
                .flatMap(origin -> tables.stream()
                        .flatMap(table -> check
                                .refusalOf(
                                        origin, spec.tables().get(table.name()), table, ColumnMatcher.of(spec, table))
                                .stream())
                        .findFirst());
    }

    /** A new column is filled before the swap, and so under the declaration that is live until then. */
    Optional<String> refusalOfNewColumns(SourceSpec declared, SourceSpec wanted) {
        try {
            return tablesOf(wanted).stream()
                    .filter(table -> declared.tables().containsKey(table.name()))
                    .flatMap(table -> newlyMapped(table, declared, wanted)
                            .map(column -> ("column %2$s of %1$s would be filled before columns.%1$s.%2$s takes effect;"
                                            + " apply the change of shunt.toml first, and then add the column")
                                    .formatted(table.name(), column)))
                    .findFirst();
        } catch (SqlException _) {
            // The planner tells of a mistake in the SQL.
            return Optional.empty();
        }
    }

    /** It leaves out a column that is renamed here, which takes over the origin's column from one that goes. */
    private Stream<String> newlyMapped(TableDefinition table, SourceSpec declared, SourceSpec wanted) {
        List<String> after = namesOf(table);
        List<String> before =
                live.table(table.name()).map(OriginChecks::namesOf).orElse(after);
        List<String> freed = before.stream()
                .filter(column -> !after.contains(column))
                .flatMap(column -> originNames(declared, table, column).stream())
                .toList();
        return after.stream().filter(column -> {
            List<String> names = originNames(wanted, table, column);
            return !before.contains(column)
                    && !names.equals(originNames(declared, table, column))
                    && Collections.disjoint(names, freed);
        });
    }

    private static List<String> originNames(SourceSpec spec, TableDefinition table, String column) {
        return spec.mappedColumnsOf(table.name()).getOrDefault(column, List.of(column));
    }

    private static List<String> namesOf(TableDefinition table) {
        return table.columns().stream()
                .map(TableDefinition.ColumnDefinition::name)
                .toList();
    }

    private List<TableDefinition> tablesOf(SourceSpec spec) {
        var text = new GraphText(definitions);
        return spec.tables().keySet().stream()
                .flatMap(name -> text
                        .sqlOf(name)
                        .filter(_ -> text.isTable(name))
                        .map(sql -> new GraphReader()
                                .read(List.of(new SourceFile(name, sql + "\n;")))
                                .tables()
                                .getFirst())
                        .or(() -> live.table(name))
                        .stream())
                .toList();
    }
}
