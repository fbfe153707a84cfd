package dev.shunt.sources;

import dev.shunt.admin.SourceSpec;
import dev.shunt.database.Database;
import dev.shunt.database.UncopiedTable;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.StoreId;
import dev.shunt.sources.kafka.KafkaReader;
import dev.shunt.sources.postgres.PostgresReader;
import dev.shunt.sources.sink.Register;
import dev.shunt.sources.sink.SourceRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** What sources' records tell of their tables' first copies. */
final class FirstCopies {
    private FirstCopies() {}

    static List<UncopiedTable> unfinished(Map<String, SourceRecord> sources, Catalog live) {
        var found = new ArrayList<UncopiedTable>();
        sources.forEach((source, record) -> new TreeMap<>(record.spec().tables()).forEach((name, origin) -> {
            Catalog.Writable table = live.tables().get(name);
            if (table != null && !canBeRead(record, table.store().id(), origin)) {
                found.add(new UncopiedTable(table.store().id(), name, source));
            }
        }));
        return found;
    }

    /** A release that did not note copies has reset it, so only its last position tells of them, and the next commit drops that. */
    static boolean wouldForgetCopies(SourceRecord record) {
        return record.copied().isEmpty() && record.beforeReset().isPresent();
    }

    /** Notes the copies that have ended, for a source that is not streaming and so does not do that itself. It waits until they can be read. */
    static void note(String source, Register register, Database database) {
        Optional<SourceRecord> seen = register.read(source).record();
        Optional<SourceRecord> noted = seen.filter(FirstCopies::tellsOfCopies)
                .map(record -> withEndedCopies(record, database.latestCatalog()));
        if (noted.isPresent() && !noted.equals(seen)) {
            database.flushedSnapshot().close();
            register.update(source, now -> now.equals(seen) ? noted : now);
        }
    }

    /** A topic's position tells only by comparing the clocks of coordinators, so that is used only where nothing else can be. */
    private static boolean tellsOfCopies(SourceRecord record) {
        return wouldForgetCopies(record)
                || (record.copied()
                                .filter(known ->
                                        known.size() < record.spec().tables().size())
                                .isPresent()
                        && record.spec().kind() == SourceSpec.Kind.POSTGRES
                        && PostgresReader.standsAtOnePlace(record));
    }

    private static SourceRecord withEndedCopies(SourceRecord record, Catalog live) {
        var copied = new TreeMap<>(record.copied().orElse(Map.of()));
        record.spec()
                .tables()
                .forEach((name, origin) -> Optional.ofNullable(live.tables().get(name))
                        .map(table -> table.store().id())
                        .filter(table -> wasInTheLog(record, table))
                        .ifPresent(table -> copied.putIfAbsent(table.number(), origin)));
        return record.withCopied(copied);
    }

    /** An earlier release's record has only its position to go by, until the source streams. */
    private static boolean canBeRead(SourceRecord record, StoreId table, String origin) {
        return record.copied()
                .map(origins -> origin.equals(origins.get(table.number())))
                .orElseGet(() -> wasInTheLog(record, table));
    }

    /** A table keeps its rows through a reset. */
    private static boolean wasInTheLog(SourceRecord record, StoreId table) {
        return isInTheLog(record.beforeReset().orElse(record), table);
    }

    /** Readers may not have it yet. */
    static boolean isInTheLog(SourceRecord record, StoreId table) {
        return switch (record.spec().kind()) {
            case POSTGRES -> PostgresReader.hasCopied(record, table.number());
            case KAFKA -> KafkaReader.hasCopied(record, table.number());
        };
    }
}
