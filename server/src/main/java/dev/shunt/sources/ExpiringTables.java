package dev.shunt.sources;

import dev.shunt.admin.SourceSpec;
import dev.shunt.algebra.Expiry;
import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.sql.parse.DefinitionParser;
import dev.shunt.sql.syntax.Definition;
import dev.shunt.sql.text.GraphText;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Tells which of the tables that sources follow may have a retention. */
final class ExpiringTables {
    private ExpiringTables() {}

    /** Why rows cannot expire from this table beside these sources. */
    static Optional<String> objectionTo(TableDefinition table, Map<String, SourceSpec> sources) {
        return sources.entrySet().stream()
                .flatMap(source -> objectionTo(table, source.getKey(), source.getValue()).stream())
                .findFirst();
    }

    /** {@code edited} are the definitions that are to replace or join the live ones. */
    static Optional<String> refusalOf(SourceSpec spec, String source, Catalog live, List<SourceFile> edited) {
        var text = new GraphText(edited);
        for (String name : spec.tables().keySet()) {
            List<Definition> written =
                    text.sqlOf(name).map(DefinitionParser::parseAll).orElse(List.of());
            if (!written.isEmpty() && written.getFirst() instanceof Definition.Table table) {
                if (table.rollup().isPresent()) {
                    return Optional.of(ofTotals(name, source));
                } else if (table.retention().isPresent() && !followsOnlyTopics(spec)) {
                    return Optional.of(ofOrigin(name, source));
                }
            } else if (live.table(name).flatMap(TableDefinition::expiry).isPresent() && !followsOnlyTopics(spec)) {
                return Optional.of(ofOrigin(name, source));
            }
        }
        return Optional.empty();
    }

    private static Optional<String> objectionTo(TableDefinition table, String source, SourceSpec spec) {
        if (spec.tables().containsKey(table.name()) && !followsOnlyTopics(spec)) {
            return Optional.of(ofOrigin(table.name(), source));
        }
        return table.expiry().orElseThrow().rollups().stream()
                .map(Expiry.Rollup::table)
                .filter(spec.tables()::containsKey)
                .map(totals -> ofTotals(totals, source))
                .findFirst();
    }

    private static boolean followsOnlyTopics(SourceSpec spec) {
        return spec.kafka().filter(SourceSpec.Kafka::followsOnlyTopics).isPresent();
    }

    private static String ofOrigin(String table, String source) {
        return "%s cannot have a retention, as source %s keeps it equal to its origin; delete the old rows there"
                .formatted(table, source);
    }

    private static String ofTotals(String table, String source) {
        return "expiring rows cannot be added to %s, as it follows source %s".formatted(table, source);
    }
}
