package dev.shunt.sources;

import dev.shunt.admin.SourceSpec;
import dev.shunt.algebra.Expiry;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Catalog.Writable;
import dev.shunt.sources.sink.SourceRecord;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Keeps expiry from writing to a table that a source is to keep equal to its origin. Rows may expire only from one that follows nothing but
 * a topic, and may be added to none. A removed source counts for as long as it has a position for the table, as it would go on from there.
 *
 * @param records by name, also of the sources that have been removed
 */
record ExpiringTables(Map<String, SourceRecord> records, Catalog live) {
    private record Clash(String table, boolean isOfTotals, String source, boolean isRemoved) {
        boolean isNoWorseThan(Clash old) {
            return table.equals(old.table) && source.equals(old.source) && (isRemoved || !old.isRemoved);
        }

        String inWords() {
            String what = isOfTotals ? "expiring rows cannot be added to " + table : table + " cannot have a retention";
            if (isRemoved) {
                return ("%s, as source %s keeps its position in that table when it is removed, and would go on from there."
                                + " Once it is removed, run shunt reset-source %s to forget it")
                        .formatted(what, source, source);
            }
            return isOfTotals
                    ? "%s, as it follows source %s".formatted(what, source)
                    : "%s, as source %s keeps it equal to its origin; delete the old rows there"
                            .formatted(what, source);
        }
    }

    /** Why the rows of this live table must not expire now. A source that has given up a table has its position until its next commit. */
    Optional<String> objectionTo(Writable table) {
        return clashesOf(table, live, declared(), true).map(Clash::inWords).findFirst();
    }

    /** Why these sources and tables must not go live. What an earlier release let in holds up no other change. */
    Optional<String> obstacleTo(Map<String, SourceSpec> sources, Catalog next) {
        List<Clash> known = clashesIn(live, declared()).toList();
        return clashesIn(next, sources)
                .filter(clash -> known.stream().noneMatch(clash::isNoWorseThan))
                .map(Clash::inWords)
                .findFirst();
    }

    private Map<String, SourceSpec> declared() {
        var declared = new TreeMap<String, SourceSpec>();
        records.forEach((name, record) -> {
            if (!record.removed()) {
                declared.put(name, record.spec());
            }
        });
        return declared;
    }

    private Stream<Clash> clashesIn(Catalog version, Map<String, SourceSpec> sources) {
        return version.tables().values().stream()
                .filter(table -> table.definition().expiry().isPresent())
                .flatMap(table -> clashesOf(table, version, sources, false));
    }

    private Stream<Clash> clashesOf(
            Writable expiring, Catalog version, Map<String, SourceSpec> sources, boolean countsGivenUp) {
        var all = new TreeMap<String, SourceSpec>();
        records.forEach((name, record) -> all.put(name, record.spec()));
        all.putAll(sources);
        Stream<Writable> totals = expiring.definition().expiry().orElseThrow().rollups().stream()
                .map(Expiry.Rollup::table)
                .map(version.tables()::get);
        return Stream.concat(Stream.of(expiring), totals)
                .flatMap(table -> all.keySet().stream()
                        .filter(source -> !table.equals(expiring) || !followsOnlyTopics(all.get(source)))
                        .filter(source ->
                                follows(source, Optional.ofNullable(sources.get(source)), table, countsGivenUp))
                        .map(source -> new Clash(
                                table.definition().name(),
                                !table.equals(expiring),
                                source,
                                !sources.containsKey(source))));
    }

    /** {@code spec} is empty if the source is removed. */
    private boolean follows(String source, Optional<SourceSpec> spec, Writable table, boolean countsGivenUp) {
        return spec.filter(declared -> names(declared, table)).isPresent()
                || live.counterpartOf(table)
                        .filter(old -> hasPosition(source, old))
                        .filter(old -> countsGivenUp || spec.isEmpty() || names(spec.get(), old))
                        .isPresent();
    }

    private static boolean names(SourceSpec spec, Writable table) {
        return spec.tables().containsKey(table.definition().name());
    }

    private boolean hasPosition(String source, Writable table) {
        return records.containsKey(source) && Feeders.hasPosition(records.get(source), table);
    }

    private static boolean followsOnlyTopics(SourceSpec spec) {
        return spec.kafka().filter(SourceSpec.Kafka::followsOnlyTopics).isPresent();
    }
}
