package dev.shunt.sources;

import dev.shunt.admin.SourceSpec;
import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.sources.connector.ConnectorCheck;
import dev.shunt.sources.postgres.PostgresReader;
import dev.shunt.sources.sink.ColumnMatcher;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sql.GraphReader;
import dev.shunt.sql.text.GraphText;
import dev.shunt.value.SqlException;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Asks a source's origin, before anything is applied, whether the source would stop. It asks only about what is to change, so a source
 * that has stopped already holds up no other edit.
 */
final class OriginChecks {
    private final Catalog live;
    private final List<SourceFile> definitions;
    private final int featureLevel;

    /** {@code definitions} are those that are to replace or join the live ones. */
    OriginChecks(Catalog live, List<SourceFile> definitions, int featureLevel) {
        this.featureLevel = featureLevel;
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
            if (isChanged && ConnectorCheck.of(spec, tables, featureLevel) instanceof ConnectorCheck.Failed failed) {
                return Optional.of(failed.why());
            }
            var matchers = new TreeMap<String, ColumnMatcher>();
            tables.forEach(table -> matchers.put(spec.tables().get(table.name()), ColumnMatcher.of(spec, table)));
            return spec.postgres()
                    .filter(_ -> !tables.isEmpty())
                    .flatMap(server -> PostgresReader.findLackingColumn(server, matchers));
        } catch (Halt halt) {
            return Optional.of(halt.getMessage());
        } catch (SqlException _) {
            // The planner tells of a mistake in the SQL, and better.
            return Optional.empty();
        }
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
