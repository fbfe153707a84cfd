package dev.shunt.sources;

import dev.shunt.database.UncopiedTable;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.StoreId;
import dev.shunt.sources.kafka.KafkaReader;
import dev.shunt.sources.postgres.PostgresReader;
import dev.shunt.sources.sink.SourceRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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

    /** An earlier release's record has only its position to go by, until the source streams. */
    private static boolean canBeRead(SourceRecord record, StoreId table, String origin) {
        return record.copied()
                .map(origins -> origin.equals(origins.get(table.number())))
                .orElseGet(() -> isInTheLog(record, table));
    }

    /** Readers may not have it yet. */
    static boolean isInTheLog(SourceRecord record, StoreId table) {
        return switch (record.spec().kind()) {
            case POSTGRES -> PostgresReader.hasCopied(record, table.number());
            case KAFKA -> KafkaReader.hasCopied(record, table.number());
        };
    }
}
